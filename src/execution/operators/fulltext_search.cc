#include "execution/operators/fulltext_search.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <memory>
#include <utility>

#include "execution/operators/alternative_indexes.h"
#include "execution/row_sorter.h"
#include "execution/table_codec.h"
#include "expression/fulltext/document_matcher.h"
#include "expression/fulltext/search_query.h"
#include "expression/fulltext/words.h"

namespace twinleaf::execution {
namespace {

using fulltext::Clause;
using KeyVisitor = absl::FunctionRef<Status(std::string_view)>;

// The document entries that a statement reads to estimate the size of a table, in all partitions
// together and at least in one. The standard error is about 1%.
constexpr size_t kDocumentSampleSize = 8192;
constexpr size_t kMinPartitionSampleSize = 16;
// Reading this many entries costs about as much as testing one row.
constexpr size_t kEntriesPerRow = 16;

// Calls `visit` in `direction` with the distinct row keys that `produce` passes to its argument.
// They can spill.
Status VisitSortedKeys(Frame& frame, ScanDirection direction,
                       absl::FunctionRef<Status(KeyVisitor)> produce, KeyVisitor visit) {
  std::string buffer;
  // No row key is a prefix of another, so the complements have the opposite order.
  const auto orient_key = [&](std::string_view key) -> std::string_view {
    if (direction == ScanDirection::kForward) return key;
    buffer = key;
    for (char& byte : buffer) byte = static_cast<char>(~byte);
    return buffer;
  };
  RowSorter sorter(frame);
  TL_RETURN_IF_ERROR(
      produce([&](std::string_view key) { return sorter.AddEntry(orient_key(key), {}); }));
  std::string previous_key;
  return sorter.VisitEntries([&](std::string_view key, std::string_view /*value*/) {
    if (key == previous_key) return OkStatus();
    previous_key = key;
    return visit(orient_key(key));
  });
}

class IndexReader {
 public:
  static StatusOr<IndexReader> Open(const plan::Scan& scan, const plan::FulltextSearch& search,
                                    Frame& frame) {
    const catalog::Index& index = scan.table->indexes[search.index];
    Value text;
    TL_RETURN_IF_ERROR(frame.Evaluate(search.text, &text));
    TL_ASSIGN_OR_RETURN(
        fulltext::SearchQuery query,
        fulltext::SearchQuery::Parse(
            text.kind() == ValueKind::kString ? text.GetString() : "", search.is_boolean,
            {scan.table->columns[index.columns[0].position].type.collation, index.folds_dotted_i}));
    return IndexReader(scan, index.id, std::move(query), frame);
  }

  // Visits the keys of the rows that can match, in any order and possibly repeated.
  Status FindRows(bool locks_ranges, KeyVisitor visit) {
    std::vector<TermSet> requirements;
    CollectRequirements(query_.root, &requirements);
    TL_ASSIGN_OR_RETURN(const size_t shortest, FindShortest(requirements));
    const TermSet terms = std::move(requirements[shortest]);
    requirements.erase(requirements.begin() + static_cast<ptrdiff_t>(shortest));
    if (locks_ranges) {
      // Like writers, it locks the rows before their entries.
      TL_RETURN_IF_ERROR(VisitDistinctRowKeys(terms, [&](std::string_view key) {
        return partition_.Lock(key, scan_.lock->mode, GetLockWait(*scan_.lock));
      }));
    }
    if (locks_ranges || requirements.empty()) return VisitRowKeys(terms, locks_ranges, visit);

    // The other requirements save the tests of rows only while the keys fit in memory.
    std::vector<std::string> keys;
    MemoryCharge charge(frame_.memory());
    bool fits_in_memory = true;
    TL_RETURN_IF_ERROR(VisitRowKeys(terms, /*locks_entries=*/false, [&](std::string_view key) {
      fits_in_memory = fits_in_memory && !frame_.memory()->ShouldSpill(charge.size());
      if (!fits_in_memory) return visit(key);
      return charge.Add(2 * sizeof(std::string) + keys.emplace_back(key).size());
    }));
    TL_RETURN_IF_ERROR(ApplyRequirements(requirements, &keys));
    for (const std::string& key : keys) {
      TL_RETURN_IF_ERROR(frame_.CountRow());
      TL_RETURN_IF_ERROR(visit(key));
    }
    return OkStatus();
  }

  // Returns the argument of fulltext::DocumentMatcher::SetDocumentCounts().
  StatusOr<std::vector<uint64_t>> CountDocuments() {
    std::vector<uint64_t> counts(1 + query_.terms.size());
    uint64_t min_document_count = 0;
    for (uint32_t term = 0; term < query_.terms.size(); ++term) {
      if (query_.terms[term].occurrence_count == 0) continue;
      TL_ASSIGN_OR_RETURN(counts[1 + term], CountEntries({term}, SIZE_MAX));
      if (!query_.terms[term].is_prefix)
        min_document_count = std::max(min_document_count, counts[1 + term]);
    }
    TL_ASSIGN_OR_RETURN(counts[0], EstimateRowCount());
    counts[0] = std::max(counts[0], min_document_count);
    if (query_.probe_count != 0) TL_RETURN_IF_ERROR(AppendProbeResults(&counts));
    return counts;
  }

 private:
  // A row meets it by having one of the terms.
  using TermSet = std::vector<uint32_t>;

  IndexReader(const plan::Scan& scan, catalog::StorageId id, fulltext::SearchQuery query,
              Frame& frame)
      : scan_(scan),
        id_(id),
        key_prefix_size_(MakeKeyPrefix(id).size()),
        query_(std::move(query)),
        frame_(frame),
        partition_(*frame.partition()) {}

  // Appends one or more sets, all of which each row of `clause` meets.
  static void CollectRequirements(const Clause& clause, std::vector<TermSet>* requirements) {
    const size_t earlier_count = requirements->size();
    for (const uint32_t term : clause.terms) requirements->push_back({term});
    for (const Clause& child : clause.children) {
      if (child.op == Clause::Operator::kRequire) CollectRequirements(child, requirements);
      // It adds rows that the earlier clauses have not tested.
      if (child.op < Clause::Operator::kNegate) requirements->resize(earlier_count);
    }
    if (requirements->size() != earlier_count) return;
    TermSet terms;
    for (const Clause& child : clause.children) {
      if (child.op == Clause::Operator::kNegate || child.op == Clause::Operator::kExclude) continue;
      if (clause.children.size() == 1) return CollectRequirements(child, requirements);
      std::vector<TermSet> options;
      CollectRequirements(child, &options);
      terms.insert(terms.end(), options[0].begin(), options[0].end());
    }
    std::ranges::sort(terms);
    terms.erase(std::ranges::unique(terms).begin(), terms.end());
    requirements->push_back(std::move(terms));
  }

  // Removes the keys whose rows fail one of `requirements`, unless testing those rows costs less.
  Status ApplyRequirements(const std::vector<TermSet>& requirements,
                           std::vector<std::string>* keys) {
    if (!std::ranges::is_sorted(*keys)) std::ranges::sort(*keys);
    keys->erase(std::ranges::unique(*keys).begin(), keys->end());
    for (const TermSet& terms : requirements) {
      const size_t max_count = kEntriesPerRow * keys->size();
      TL_ASSIGN_OR_RETURN(const size_t count, CountEntries(terms, max_count));
      if (count >= max_count) continue;
      std::vector<bool> is_found(keys->size());
      TL_RETURN_IF_ERROR(VisitRowKeys(terms, /*locks_entries=*/false, [&](std::string_view key) {
        const auto found = std::ranges::lower_bound(*keys, key);
        if (found != keys->end() && *found == key) is_found[found - keys->begin()] = true;
        return OkStatus();
      }));
      size_t kept_count = 0;
      for (size_t i = 0; i < keys->size(); ++i) {
        if (is_found[i]) (*keys)[kept_count++].swap((*keys)[i]);
      }
      keys->resize(kept_count);
    }
    return OkStatus();
  }

  // Reads a few times as many entries of each set as the shortest has.
  StatusOr<size_t> FindShortest(const std::vector<TermSet>& sets) {
    for (size_t max_count = kEntriesPerRow; sets.size() > 1; max_count *= 8) {
      size_t shortest = sets.size();
      for (size_t i = 0; i < sets.size(); ++i) {
        TL_ASSIGN_OR_RETURN(const size_t count, CountEntries(sets[i], max_count));
        if (count >= max_count) continue;
        shortest = i;
        max_count = count;
      }
      if (shortest != sets.size()) return shortest;
    }
    return 0;
  }

  KeyRange GetRange(uint32_t term) const {
    KeyRange range = MakePrefixRange(MakeKeyPrefix(id_) + query_.terms[term].key);
    // A word of only ignorable characters has the first byte of the document entries.
    range.begin = std::max(range.begin, GetPrefixSuccessor(MakeDocumentKeyPrefix(id_)));
    return range;
  }

  // The range of a prefix also has the words that differ from it in their accents.
  bool IsEntryOf(const fulltext::Term& term, std::string_view key) const {
    return !term.is_prefix || fulltext::HasPrefix(key.substr(key_prefix_size_), term.word_key);
  }

  // Appends the terms of which a document needs one to be found by a probe in `group`.
  static void CollectProbedTerms(const Clause& group, TermSet* terms) {
    const auto probed_end =
        std::find_if(group.children.rbegin(), group.children.rend(), [](const Clause& child) {
          return child.probe.has_value();
        }).base();
    for (auto child = group.children.begin(); child != group.children.end(); ++child) {
      CollectProbedTerms(*child, terms);
      if (child + 1 >= probed_end || child->op == Clause::Operator::kNegate ||
          child->op == Clause::Operator::kExclude) {
        continue;
      }
      std::vector<TermSet> requirements;
      CollectRequirements(*child, &requirements);
      terms->insert(terms->end(), requirements[0].begin(), requirements[0].end());
    }
  }

  // Tests documents until every probe has found one.
  Status AppendProbeResults(std::vector<uint64_t>* counts) {
    TermSet terms;
    CollectProbedTerms(query_.root, &terms);
    std::ranges::sort(terms);
    terms.erase(std::ranges::unique(terms).begin(), terms.end());

    const catalog::Table& table = *scan_.table;
    const IndexCodec codec(table, table.GetPrimaryIndex());
    const catalog::Index& index = table.indexes[scan_.fulltext_searches[0].index];
    fulltext::DocumentMatcher matcher(query_);
    expression::EvaluationContext& context = frame_.evaluation();
    std::string value;
    Row row(table.columns.size());
    Row document(index.columns.size());
    bool is_complete = false;
    const Status status = VisitDistinctRowKeys(terms, [&](std::string_view key) -> Status {
      TL_RETURN_IF_ERROR(frame_.CountRow());
      TL_ASSIGN_OR_RETURN(const bool exists, partition_.Get(key, &value));
      if (!exists) return OkStatus();
      TL_RETURN_IF_ERROR(codec.DecodeValue(value, &row));
      for (size_t i = 0; i < document.size(); ++i) document[i] = row[index.columns[i].position];
      context.RunStep({.work = value.size()}, [&] { matcher.SetDocument(document); });
      context.RunStep({.work = matcher.EstimateMatchWork()}, [&] { matcher.MatchDocument(); });
      TL_RETURN_IF_ERROR(context.TakeError());
      is_complete = std::ranges::count(matcher.probe_results(), 0) == 0;
      return is_complete ? StopRows() : OkStatus();
    });
    if (!is_complete) TL_RETURN_IF_ERROR(status);
    counts->insert(counts->end(), matcher.probe_results().begin(), matcher.probe_results().end());
    return OkStatus();
  }

  // Stops once it has counted `max_count` or more.
  StatusOr<size_t> CountEntries(const TermSet& terms, size_t max_count) {
    size_t count = 0;
    for (size_t i = 0; i < terms.size() && count < max_count; ++i) {
      TL_RETURN_IF_ERROR(frame_.CountRow());
      const std::unique_ptr<Cursor> cursor =
          partition_.Scan(GetRange(terms[i]), ScanDirection::kForward);
      while (count < max_count) {
        const auto batch = cursor->NextBatch();
        if (batch.empty()) break;
        frame_.NoteScannedRows(batch.size());
        count += std::ranges::count_if(
            batch, [&](const auto& entry) { return IsEntryOf(query_.terms[terms[i]], entry.key); });
      }
      TL_RETURN_IF_ERROR(cursor->status());
    }
    return count;
  }

  // In ascending order, without locks.
  Status VisitDistinctRowKeys(const TermSet& terms, KeyVisitor visit) {
    const auto produce = [&](KeyVisitor add_key) {
      return VisitRowKeys(terms, /*locks_entries=*/false, add_key);
    };
    return VisitSortedKeys(frame_, ScanDirection::kForward, produce, visit);
  }

  // Visits the row key of each entry of `terms`.
  Status VisitRowKeys(const TermSet& terms, bool locks_entries, KeyVisitor visit) {
    const std::string row_prefix = MakeKeyPrefix(scan_.table->GetPrimaryIndex().id);
    std::string row_key;
    for (const uint32_t term : terms) {
      TL_RETURN_IF_ERROR(frame_.CountRow());
      const std::unique_ptr<Cursor> cursor =
          locks_entries
              ? partition_.ScanAndLock(GetRange(term), ScanDirection::kForward,
                                       {access::LockMode::kShared, GetLockWait(*scan_.lock)})
              : partition_.Scan(GetRange(term), ScanDirection::kForward);
      while (cursor->Next()) {
        TL_RETURN_IF_ERROR(frame_.CountRow());
        const std::string_view key = cursor->key();
        row_key.assign(row_prefix).append(key.substr(key.find('\0', row_prefix.size()) + 1));
        TL_RETURN_IF_ERROR(visit(row_key));
      }
      TL_RETURN_IF_ERROR(cursor->status());
    }
    return OkStatus();
  }

  // The document entries are in the order of a hash. So the hash at the end of a sample tells which
  // fraction of them the sample is.
  StatusOr<uint64_t> EstimateRowCount() {
    const size_t sample_size =
        std::max(kMinPartitionSampleSize,
                 kDocumentSampleSize / (scan_.table->IsSharded() ? frame_.partition_count() : 1));
    const std::string prefix = MakeDocumentKeyPrefix(id_);
    const std::unique_ptr<Cursor> cursor =
        partition_.Scan(MakePrefixRange(prefix), ScanDirection::kForward);
    size_t count = 0;
    for (auto batch = cursor->NextBatch(); !batch.empty(); batch = cursor->NextBatch()) {
      if (count + batch.size() > sample_size) {
        const auto hash = ByteReader(batch[sample_size - count].key.substr(prefix.size()))
                              .ReadBigEndian<uint32_t>();
        return std::llround(std::ldexp(static_cast<double>(sample_size), 32) / (hash + 1.0));
      }
      count += batch.size();
    }
    TL_RETURN_IF_ERROR(cursor->status());
    return count;
  }

  const plan::Scan& scan_;
  catalog::StorageId id_;
  size_t key_prefix_size_;
  fulltext::SearchQuery query_;
  Frame& frame_;
  access::PartitionAccess& partition_;
};

class DocumentCounter : public Operator {
 public:
  explicit DocumentCounter(plan::Scan scan) : scan_(std::move(scan)) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    TL_ASSIGN_OR_RETURN(IndexReader index,
                        IndexReader::Open(scan_, scan_.fulltext_searches[0], frame));
    TL_ASSIGN_OR_RETURN(const std::vector<uint64_t> counts, index.CountDocuments());
    frame[*scan_.key_slot].SetString(fmt::format("{}", fmt::join(counts, " ")));
    return consume();
  }

 private:
  plan::Scan scan_;
};

}  // namespace

StatusOr<bool> CanUseFulltextIndexes(const plan::Scan& scan, Frame& frame) {
  for (const plan::FulltextSearch& search : scan.fulltext_searches) {
    const std::string prefix = MakeKeyPrefix(scan.table->indexes[search.index].id);
    if (std::ranges::count(frame.index_patches(), prefix, &IndexPatch::key_prefix) != 0)
      return false;
    if (search.finds_all_rows == nullptr) continue;
    TL_ASSIGN_OR_RETURN(const bool finds_all_rows, frame.TestCondition(search.finds_all_rows));
    if (finds_all_rows) return false;
  }
  return true;
}

Status VisitFulltextRows(const plan::Scan& scan, bool locks_ranges, Frame& frame,
                         KeyVisitor visit) {
  const auto produce = [&](KeyVisitor add_key) -> Status {
    for (const plan::FulltextSearch& search : scan.fulltext_searches) {
      TL_ASSIGN_OR_RETURN(IndexReader index, IndexReader::Open(scan, search, frame));
      TL_RETURN_IF_ERROR(index.FindRows(locks_ranges, add_key));
    }
    return OkStatus();
  };
  return VisitSortedKeys(frame, scan.direction, produce, visit);
}

OperatorPointer MakeDocumentCounter(const plan::Scan& scan) {
  return std::make_unique<DocumentCounter>(scan);
}

}  // namespace twinleaf::execution
