"""Checks the links of all Markdown files, the journal's index and the lists of open bugs.

Usage: python3 scripts/check_documents.py [--update-index]
"""

import argparse
import functools
import itertools
import re
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from mdit_py_plugins.anchors import anchors_plugin

ROOT = Path(__file__).resolve().parents[1]
JOURNAL_DIRECTORY = ROOT / "journal"
INDEX_PATH = JOURNAL_DIRECTORY / "README.md"
KNOWN_ISSUES_PATH = ROOT / "docs/known-issues.md"
INDEX_MARKER = "<!-- scripts/check_documents.py --update-index generates the rest. -->\n"
PARSER = MarkdownIt().enable("table").use(anchors_plugin, max_level=6)


@dataclass(frozen=True)
class Document:
    title: str
    anchors: set[str]
    # The absolute path and the anchor of each link within the repository.
    links: list[tuple[Path, str]]


@functools.cache
def parse_document(path: Path) -> Document:
    tokens = PARSER.parse(path.read_text())
    urls = [
        urlsplit(unquote(str(target)))
        for token in tokens
        for child in token.children or []
        if (target := child.attrGet("href") or child.attrGet("src"))
    ]
    return Document(
        title=tokens[1].content,
        anchors={str(token.attrGet("id")) for token in tokens if token.type == "heading_open"},
        links=[
            ((path.parent / url.path).resolve() if url.path else path, url.fragment)
            for url in urls
            if not url.scheme
        ],
    )


def list_files(pattern: str) -> list[Path]:
    command = ["git", "ls-files", "--cached", "--others", "--exclude-standard", pattern]
    return [ROOT / name for name in subprocess.check_output(command, cwd=ROOT, text=True).split()]


def find_broken_links() -> Iterator[str]:
    for path in list_files("*.md"):
        for target, anchor in parse_document(path).links:
            if not target.exists():
                yield f"{path}: the link target {target} does not exist"
            elif anchor and anchor not in parse_document(target).anchors:
                yield f"{path}: {target} has no heading #{anchor}"
    for path in itertools.chain(*map(list_files, ["*.h", "*.cc", "*.proto", "*.py", "*.pml"])):
        for name in re.findall(r"\b(?:docs|journal)/[\w/-]+\.md", path.read_text()):
            if not (ROOT / name).exists():
                yield f"{path}: {name} does not exist"


def find_unlisted_bugs() -> Iterator[str]:
    open_bugs = set(list_files("journal/bugs/open/*.md"))
    listed_bugs = {target for target, _ in parse_document(KNOWN_ISSUES_PATH).links}
    for path in sorted(open_bugs - listed_bugs):
        yield f"{KNOWN_ISSUES_PATH} does not link to the open bug {path}"
    for path in list_files("tests/*test_*.py"):
        for name in re.findall(r'\bknown_bug\(\s*"([^"]*)"', path.read_text()):
            if ROOT / name not in open_bugs:
                yield f"{path}: known_bug({name!r}) does not name a file in journal/bugs/open"


def generate_index() -> str:
    text = INDEX_PATH.read_text().partition(INDEX_MARKER)[0] + INDEX_MARKER
    sections = {"Design decisions": "design", "Open bugs": "bugs/open"}
    for directory in sorted(JOURNAL_DIRECTORY.glob("bugs/fixed/*/")):
        sections[f"Fixed bugs: {directory.name}"] = f"bugs/fixed/{directory.name}"
    for heading, name in sections.items():
        text += f"\n## {heading}\n\n"
        for path in sorted(JOURNAL_DIRECTORY.glob(f"{name}/*.md")):
            text += f"- [{parse_document(path).title}]({name}/{path.name})\n"
    return text


def find_unindexed_entries() -> Iterator[str]:
    indexed_paths = {target for target, _ in parse_document(INDEX_PATH).links}
    for path in sorted(set(list_files("journal/*.md")) - indexed_paths - {INDEX_PATH}):
        yield f"{INDEX_PATH} lacks {path}; run scripts/check_documents.py --update-index"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--update-index", action="store_true", help="rewrite journal/README.md")
    if parser.parse_args().update_index:
        INDEX_PATH.write_text(generate_index())
    if errors := [*find_broken_links(), *find_unlisted_bugs(), *find_unindexed_entries()]:
        sys.exit("\n".join(errors).replace(f"{ROOT}/", ""))


if __name__ == "__main__":
    main()
