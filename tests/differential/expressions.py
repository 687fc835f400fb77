"""Generates random expressions from templates."""

import random
import re
from collections.abc import Sequence
from dataclasses import dataclass

from tests.differential.values import LITERALS, split


@dataclass(frozen=True)
class Operand:
    sql: str
    kind: str


NUMBER_KINDS = ("integer", "decimal", "double")
DATE_KINDS = ("date", "datetime")
COMPARABLE_GROUPS = (
    NUMBER_KINDS,
    NUMBER_KINDS,
    ("text",),
    ("text",),
    DATE_KINDS,
    ("binary",),
)

# A placeholder is <kind>, one of these names, <same> for the kind of the result, or <peer> for
# operands that can be compared with each other.
KIND_GROUPS = {
    "number": NUMBER_KINDS,
    "exact": ("integer", "decimal"),
    "moment": DATE_KINDS,
    "any": (*NUMBER_KINDS, *DATE_KINDS, "text", "time"),
}
CHOICES = {
    "relation": split("=; =; <>; <; <=; >; >=; <=>"),
    "not": ("", "NOT"),
    "count": split("0; 1; 2; 3; 5; -1; -2"),
    "pattern": split("'a%'; '%b%'; '_'; '%'; 'A_C'; 'a\\\\_c'; '%e'; '50\\\\%'; '__'; '% '"),
    "regex": split("'^a'; 'b+'; '[a-c]{2}'; '\\\\d'; 'e|z'; ' '"),
    "date_unit": split("DAY; WEEK; MONTH; QUARTER; YEAR"),
    "time_unit": split("HOUR; MINUTE; SECOND; MICROSECOND"),
    "compound_unit": split("YEAR_MONTH; DAY_HOUR; DAY_SECOND; HOUR_MINUTE; SECOND_MICROSECOND"),
    "format": split(
        "'%Y-%m-%d %H:%i:%s.%f'; '%a %b %D %y %j'; '%U %u %V %v %X %x %w'; '%r %l%p %%'"
    ),
    "path": split("'$'; '$.a'; '$.a.b'; '$.bb[1]'; '$[0]'; '$[1][0]'; '$[last]'; '$[5]'"),
    "wildcard_path": split("'$[*]'; '$.*'; '$**.a'; '$[0 to 1]'"),
}

CHOICE_TEMPLATES = split(
    "COALESCE(<same>, <same>); IFNULL(<same>, <same>); IF(<boolean>, <same>, <same>); "
    "CASE WHEN <boolean> THEN <same> END; "
    "CASE <peer> WHEN <peer> THEN <same> WHEN <peer> THEN <same> ELSE <same> END"
)

# These neither fail nor warn on ordinary values, so a query's answer does not depend on its plan.
# YEAR() is unsigned in MySQL, where a negative difference is an error.
BASIC_TEMPLATES = {
    "boolean": split(
        "(<peer> <relation> <peer>); (<peer> <relation> <peer>); (<peer> <relation> <peer>); "
        "(<peer> <not> BETWEEN <peer> AND <peer>); (<peer> <not> IN (<peer>, <peer>, <peer>)); "
        "(<any> IS <not> NULL); (<text> <not> LIKE <pattern>); (NOT <boolean>); "
        "(<boolean> AND <boolean>); (<boolean> OR <boolean>); (<boolean> XOR <boolean>); "
        "(<number> IS <not> TRUE); (<boolean> IS FALSE)"
    ),
    "integer": split(
        "(<integer> + <integer>); (<integer> - <integer>); (<integer> * <count>); "
        "NULLIF(<integer>, <number>); (<integer> % 3); (<integer> DIV 2); ABS(<integer>); "
        "SIGN(<number>); CHAR_LENGTH(<text>); CAST(YEAR(<moment>) AS SIGNED); MONTH(<moment>); "
        "DATEDIFF(<moment>, <moment>)"
    ),
    "decimal": split(
        "(<decimal> + <exact>); (<exact> - <decimal>); (<decimal> * <exact>); ROUND(<decimal>, 1)"
    ),
    "double": split("(<double> + <integer>); (<integer> * <double>); ABS(<double>)"),
    "text": split(
        "CONCAT(<text>, <text>); UPPER(<text>); LEFT(<text>, 2); TRIM(<text>); "
        "NULLIF(<text>, <text>)"
    ),
    "date": split("DATE(<datetime>); (<date> + INTERVAL <count> <date_unit>)"),
    "datetime": split("(<datetime> - INTERVAL <count> HOUR)"),
}

EXTENDED_TEMPLATES = {
    "boolean": split(
        "(<text> REGEXP <regex>); (<number> <relation> <text>); (<time> <relation> <time>); "
        "(<json> <relation> <json>); JSON_CONTAINS(<json>, <json>); "
        "JSON_CONTAINS_PATH(<json>, 'one', <path>, <path>); JSON_OVERLAPS(<json>, <json>); "
        "JSON_VALID(<text>); (<json> = <count>)"
    ),
    "integer": split(
        "(<integer> * <integer>); (-(<integer>)); (<exact> DIV <number>); "
        "(<integer> % <integer>); (<integer> & <integer>); (<integer> | <exact>); "
        "(<integer> ^ <integer>); (~<integer>); (<integer> << <count>); (<integer> >> <count>); "
        "BIT_COUNT(<integer>); CRC32(<text>); CAST(<any> AS SIGNED); CAST(<exact> AS UNSIGNED); "
        "ROUND(<integer>, <count>); TRUNCATE(<integer>, <count>); GREATEST(<integer>, <integer>); "
        "LENGTH(<any>); ASCII(<text>); ORD(<text>); LOCATE(<text>, <text>, <count>); "
        "INSTR(<text>, <text>); STRCMP(<text>, <text>); FIELD(<integer>, 1, <number>); "
        "FIND_IN_SET(<text>, 'b,a,ab'); DAY(<moment>); DAYOFWEEK(<moment>); "
        "WEEKDAY(<moment>); DAYOFYEAR(<moment>); WEEK(<moment>, <count>); "
        "YEARWEEK(<moment>, <count>); WEEKOFYEAR(<moment>); QUARTER(<moment>); TO_DAYS(<moment>); "
        "TO_SECONDS(<moment>); HOUR(<time>); MINUTE(<datetime>); SECOND(<time>); "
        "MICROSECOND(<datetime>); TIME_TO_SEC(<time>); EXTRACT(<date_unit> FROM <moment>); "
        "EXTRACT(<time_unit> FROM <time>); EXTRACT(<compound_unit> FROM <moment>); "
        "TIMESTAMPDIFF(<date_unit>, <moment>, <moment>); "
        "TIMESTAMPDIFF(<time_unit>, <moment>, <moment>); JSON_LENGTH(<json>); JSON_DEPTH(<json>); "
        "REGEXP_INSTR(<text>, <regex>); (<date> + 0)"
    ),
    "decimal": split(
        "(<exact> / <exact>); FLOOR(<exact>); CEILING(<exact>); "
        "(<decimal> % <exact>); (-(<decimal>)); ABS(<decimal>); "
        "ROUND(<decimal>, <count>); TRUNCATE(<decimal>, <count>); "
        "CAST(<any> AS DECIMAL(12,3)); LEAST(<decimal>, <exact>); "
        "COALESCE(<integer>, <decimal>); UNIX_TIMESTAMP(<moment>); (<time> + 0)"
    ),
    "double": split(
        "(<double> / <number>); (<number> - <double>); (<text> + <number>); ROUND(<double>); "
        "ROUND(<double>, <count>); TRUNCATE(<double>, <count>); FLOOR(<double>); SQRT(<number>); "
        "POW(<number>, <count>); LN(<number>); LOG(<number>, <number>); LOG10(<number>); "
        "ATAN2(<number>, <number>); RADIANS(<number>); CAST(<any> AS DOUBLE); "
        "GREATEST(<double>, <number>); (<double> % <number>)"
    ),
    "text": split(
        "CONCAT(<any>, <any>); CONCAT_WS(<text>, <any>, <text>); LOWER(<text>); REVERSE(<text>); "
        "RIGHT(<text>, <count>); SUBSTRING(<text>, <count>); SUBSTRING(<text>, <count>, <count>); "
        "SUBSTRING_INDEX(<text>, <text>, <count>); REPLACE(<text>, <text>, <text>); "
        "INSERT(<text>, <count>, <count>, <text>); REPEAT(<text>, <count>); LTRIM(<text>); "
        "LPAD(<text>, <count>, <text>); RPAD(<any>, 9, <text>); TRIM(BOTH <text> FROM <text>); "
        "ELT(<count>, <text>, <text>); MAKE_SET(<count>, <text>, <text>); QUOTE(<text>); "
        "HEX(<text>); HEX(<integer>); BIN(<integer>); CONV(<integer>, 10, 36); "
        "SHA2(<text>, 256); TO_BASE64(<text>); FORMAT(<exact>, <count>); "
        "COALESCE(<text>, <exact>); CAST(<any> AS CHAR); CAST(<text> AS CHAR(2)); "
        "LEAST(<text>, <text>); DATE_FORMAT(<moment>, <format>); TIME_FORMAT(<time>, '%H %i %f'); "
        "DAYNAME(<moment>); MONTHNAME(<moment>); JSON_UNQUOTE(<json>); JSON_TYPE(<json>); "
        "JSON_QUOTE(<text>); REGEXP_REPLACE(<text>, <regex>, 'x'); REGEXP_SUBSTR(<text>, <regex>)"
    ),
    "binary": split("CAST(<text> AS BINARY); CONCAT(<binary>, <binary>); UNHEX(HEX(<text>))"),
    "date": split(
        "LAST_DAY(<moment>); CAST(<moment> AS DATE); MAKEDATE(2024, <integer>); "
        "FROM_DAYS(TO_DAYS(<moment>)); STR_TO_DATE(DATE_FORMAT(<date>, '%d %M %Y'), '%d %M %Y')"
    ),
    "datetime": split(
        "(<moment> + INTERVAL <count> <time_unit>); (<datetime> - INTERVAL <count> <date_unit>); "
        "(<datetime> + INTERVAL '1 2' <compound_unit>); (<moment> + INTERVAL 1.5 SECOND); "
        "CAST(<moment> AS DATETIME); CAST(<datetime> AS DATETIME(1)); ADDTIME(<datetime>, <time>); "
        "FROM_UNIXTIME(<exact>); CONVERT_TZ(<moment>, '+01:00', '-05:30'); "
        "GREATEST(<datetime>, <moment>); COALESCE(<date>, <datetime>); TIMESTAMP(<date>, <time>)"
    ),
    "time": split(
        "TIME(<datetime>); CAST(<time> AS TIME); SEC_TO_TIME(<exact>); SUBTIME(<time>, <time>); "
        "TIMEDIFF(<time>, <time>); TIMEDIFF(<moment>, <moment>); MAKETIME(<integer>, 5, <exact>); "
        "(<time> + INTERVAL <count> <time_unit>)"
    ),
    "json": split(
        "JSON_EXTRACT(<json>, <path>); JSON_EXTRACT(<json>, <wildcard_path>); JSON_KEYS(<json>); "
        "JSON_ARRAY(<number>, <text>, <json>); JSON_OBJECT('k', <double>, 'a', <json>); "
        "JSON_SET(<json>, <path>, <text>); JSON_INSERT(<json>, <path>, <json>); "
        "JSON_REPLACE(<json>, <path>, <integer>); JSON_REMOVE(<json>, <path>); "
        "JSON_ARRAY_APPEND(<json>, <path>, <text>); JSON_ARRAY_INSERT(<json>, '$[1]', <json>); "
        "JSON_MERGE_PATCH(<json>, <json>); JSON_MERGE_PRESERVE(<json>, <json>)"
    ),
}


@dataclass
class ExpressionGenerator:
    generator: random.Random
    columns: Sequence[Operand]
    is_extended: bool = False
    # The probability that an operand has another kind than its function expects.
    mismatch_probability: float = 0

    def generate_leaf(self, kind: str) -> str:
        columns = [column.sql for column in self.columns if column.kind == kind]
        if columns and self.generator.random() < 0.7:
            return self.generator.choice(columns)
        if self.generator.random() < 0.03:
            return "NULL"
        return self.generator.choice(LITERALS[kind])

    def generate(self, kind: str, depth: int) -> str:
        """Returns an expression of `kind` with at most `depth` levels of calls."""
        if kind != "boolean" and depth <= 0:
            return self.generate_leaf(kind)
        templates = BASIC_TEMPLATES.get(kind, ())
        if self.is_extended:
            templates += EXTENDED_TEMPLATES[kind]
        if kind == "boolean":
            templates = tuple(text for text in templates if depth > 1 or "<boolean>" not in text)
        elif not templates or (kind in LITERALS and self.generator.random() < 0.15):
            templates = CHOICE_TEMPLATES
        groups = {**KIND_GROUPS, "same": (kind,), "peer": self.generator.choice(COMPARABLE_GROUPS)}

        def expand(match: re.Match[str]) -> str:
            name = match[1]
            if name in CHOICES:
                return self.generator.choice(CHOICES[name])
            if self.generator.random() < self.mismatch_probability:
                name = "any"
            operand_kind = self.generator.choice(groups.get(name, (name,)))
            return self.generate(operand_kind, self.generator.randrange(max(depth, 1)))

        return re.sub(r"<(\w+)>", expand, self.generator.choice(templates))
