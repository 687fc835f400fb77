#include "execution/maintenance/table_sample.h"

#include <algorithm>
#include <chrono>
#include <memory>
#include <numeric>
#include <random>
#include <set>
#include <string>
#include <utility>

#include "base/errors.h"
#include "execution/call_channel.h"
#include "execution/evaluation_host.h"
#include "execution/fragment/program_kinds.h"
#include "execution/malformed_error.h"
#include "execution/table_codec.h"
#include "types/key_encoding.h"

namespace twinleaf::execution {
namespace {

// A partition with up to this many rows is read in full.
constexpr size_t kMaxScannedRowCount = 512;
// The ranges that the descent follows in a larger one, and the rows at which it ends in a range.
constexpr size_t kRangeCount = 128;
constexpr size_t kMaxFinalRowCount = 8;
// The rows whose values are looked up in each index, and the entries that one lookup counts.
constexpr size_t kDiveCount = 16;
constexpr size_t kMaxDiveEntryCount = 64;

// Columns without an index are sampled up to this total number, and up to this length.
constexpr size_t kMaxColumnCount = 64;
constexpr uint32_t kMaxStringLength = 255;
// With large rows, kMaxScannedRowCount and kRangeCount shrink until the rows of one step have this
// many bytes.
constexpr size_t kMaxStepSize = size_t{4} << 20;

constexpr uint32_t kMinPartitionCount = 4;
constexpr uint32_t kMaxPartitionCount = 64;
constexpr size_t kMinSampledRowCount = 400;
constexpr uint32_t kMaxFailureCount = 8;
constexpr Duration kCallTimeout = std::chrono::seconds(30);

// Returns a key above `first` and at most `last`, which is above `first`.
std::string FindMiddleKey(std::string_view first, std::string_view last) {
  const size_t offset = std::ranges::mismatch(first, last).in1 - first.begin();
  const int lower_byte = offset < first.size() ? static_cast<uint8_t>(first[offset]) : -1;
  const int middle_byte = (lower_byte + static_cast<uint8_t>(last[offset]) + 1) / 2;
  return std::string(last.substr(0, offset)) + static_cast<char>(middle_byte);
}

// Stochastic enumeration: it halves key ranges, and follows a random subset of them whose weights
// make up for the others. So the expected weight of each row is 1, whatever the keys are.
class PartitionSampler {
 public:
  PartitionSampler(const catalog::Table& table, access::ProgramContext& context)
      : table_(table),
        primary_codec_(table, table.GetPrimaryIndex()),
        context_(context),
        partition_(context.GetPartition(0)),
        random_(partition_.GetPartitionId()) {
    sample_.columns.resize(table.columns.size());
    for (const catalog::Index& index : table.indexes) {
      for (const catalog::IndexColumn& part : index.columns) {
        if (part.prefix_length == 0 && !index.is_fulltext) sampled_positions_.insert(part.position);
      }
    }
    for (uint32_t position = 0;
         position < table.columns.size() && sampled_positions_.size() < kMaxColumnCount;
         ++position) {
      const DataType& type = table.columns[position].type;
      if (type.id != TypeId::kJson && (!type.IsString() || type.length <= kMaxStringLength)) {
        sampled_positions_.insert(position);
      }
    }
    sample_.index_sizes.resize(table.indexes.size());
  }

  Status WriteSample() {
    std::vector<WeightedRange> ranges = {{MakePrefixRange(primary_codec_.key_prefix())}};
    // The first rows tell the row size.
    TL_RETURN_IF_ERROR(
        ReadKeys(ranges[0].keys, ScanDirection::kForward, kMaxFinalRowCount).status());
    const size_t max_row_count = LimitByRowSize(kMaxScannedRowCount);
    TL_ASSIGN_OR_RETURN(const auto keys,
                        ReadKeys(ranges[0].keys, ScanDirection::kForward, max_row_count + 1));
    if (keys.size() <= max_row_count) {
      for (const std::string& key : keys) chosen_rows_.emplace_back(key, 1);
      ranges.clear();
    }
    while (!ranges.empty()) {
      TL_ASSIGN_OR_RETURN(ranges, SplitRanges(ResampleRanges(std::move(ranges))));
    }
    TL_RETURN_IF_ERROR(ReadChosenRows());

    ByteWriter writer(&context_.GetOutput());
    writer.WriteVarint(sample_.weights.size());
    for (const double weight : sample_.weights) writer.WriteFixed(weight);
    for (const plan::PartitionSample::Column& column : sample_.columns) {
      const bool has_keys = column.keys.size() == sample_.weights.size();
      writer.WriteBool(has_keys);
      for (size_t i = 0; has_keys && i < column.keys.size(); ++i)
        writer.WriteString(column.keys[i]);
      writer.WriteFixed(column.same_shard_key_count);
      writer.WriteFixed(column.other_shard_key_count);
    }
    for (const double size : sample_.index_sizes) writer.WriteFixed(size);
    return OkStatus();
  }

 private:
  struct WeightedRange {
    KeyRange keys;
    double weight = 1;
  };

  size_t LimitByRowSize(size_t row_count) const {
    return std::clamp<size_t>(kMaxStepSize / (1 + read_size_ / (1 + read_row_count_)), 2,
                              row_count);
  }

  StatusOr<std::vector<std::string>> ReadKeys(const KeyRange& range, ScanDirection direction,
                                              size_t max_count) {
    std::vector<std::string> keys;
    const std::unique_ptr<Cursor> cursor = partition_.Scan(range, direction);
    while (keys.size() < max_count && cursor->Next()) {
      keys.emplace_back(cursor->key());
      read_size_ += cursor->value().size();
      ++read_row_count_;
    }
    TL_RETURN_IF_ERROR(cursor->status());
    return keys;
  }

  // Systematic resampling, which spreads the chosen ranges evenly over the key order.
  std::vector<WeightedRange> ResampleRanges(std::vector<WeightedRange> ranges) {
    const size_t range_count = LimitByRowSize(kRangeCount);
    if (ranges.size() <= range_count) return ranges;
    double step = 0;
    for (const WeightedRange& range : ranges)
      step += range.weight / static_cast<double>(range_count);
    double remainder = std::uniform_real_distribution<double>(0, step)(random_);
    std::vector<WeightedRange> chosen;
    for (WeightedRange& range : ranges) {
      if (range.weight < step) {
        remainder += range.weight;
        if (remainder < step) continue;
        remainder -= step;
        range.weight = step;
      }
      chosen.push_back(std::move(range));
    }
    return chosen;
  }

  // Chooses one row of each short range, and returns the halves of the others.
  StatusOr<std::vector<WeightedRange>> SplitRanges(const std::vector<WeightedRange>& ranges) {
    std::vector<WeightedRange> halves;
    for (const auto& [range, weight] : ranges) {
      TL_RETURN_IF_ERROR(context_.CountComputedRows(1));
      TL_ASSIGN_OR_RETURN(const auto keys,
                          ReadKeys(range, ScanDirection::kForward, kMaxFinalRowCount + 1));
      if (keys.empty()) continue;
      if (keys.size() <= kMaxFinalRowCount) {
        chosen_rows_.emplace_back(keys[random_() % keys.size()],
                                  weight * static_cast<double>(keys.size()));
        continue;
      }
      TL_ASSIGN_OR_RETURN(const auto last_keys, ReadKeys(range, ScanDirection::kBackward, 1));
      const std::string middle =
          FindMiddleKey(keys[0], last_keys.empty() ? keys.back() : last_keys[0]);
      halves.push_back({{keys[0], middle}, weight});
      halves.push_back({{middle, range.end}, weight});
    }
    return halves;
  }

  Status ReadChosenRows() {
    const size_t dive_interval = chosen_rows_.size() / kDiveCount + 1;
    const size_t dive_count = (chosen_rows_.size() + dive_interval - 1) / dive_interval;
    std::vector<IndexCodec> codecs;
    codecs.reserve(table_.indexes.size());
    for (const catalog::Index& index : table_.indexes) codecs.emplace_back(table_, index);
    std::string entry_key;
    std::string value;
    Row row;
    ProgramEvaluationHost host(context_);
    for (const auto& [key, weight] : chosen_rows_) {
      TL_RETURN_IF_ERROR(context_.CountComputedRows(table_.columns.size()));
      TL_ASSIGN_OR_RETURN(const bool exists, partition_.Get(key, &value));
      if (!exists) continue;
      TL_RETURN_IF_ERROR(primary_codec_.DecodeValue(value, &row));
      if (sample_.weights.size() % dive_interval == 0) {
        TL_RETURN_IF_ERROR(CountEqualEntries(row, 1 / static_cast<double>(dive_count)));
      }
      sample_.weights.push_back(weight);
      for (const uint32_t position : sampled_positions_) {
        sample_.columns[position].keys.push_back(
            plan::EncodeSampledKey(row[position], table_.columns[position].type));
      }
      sample_.index_sizes[0] += weight * static_cast<double>(key.size() + value.size());
      for (size_t position = 1; position < codecs.size(); ++position) {
        codecs[position].EncodeValue(row, &value);
        const auto add_entry = [&] {
          sample_.index_sizes[position] +=
              sample_.weights.back() * static_cast<double>(entry_key.size() + value.size());
        };
        TL_RETURN_IF_ERROR(RunStep(&host, codecs[position].EstimateFulltextCost(row), [&] {
          codecs[position].VisitKeys(row, &entry_key, add_entry);
        }));
      }
    }
    return OkStatus();
  }

  // Adds `weight` for each entry of a local index that has the first column of `row`.
  Status CountEqualEntries(RowView row, double weight) {
    std::vector<bool> is_counted(table_.columns.size());
    std::string prefix;
    Row entry;
    for (const catalog::Index& index : table_.indexes) {
      const catalog::IndexColumn& first = index.columns[0];
      if (index.is_global || index.state != catalog::SchemaState::kPublic ||
          index.CountWholeParts() == 0 || is_counted[first.position] ||
          row[first.position].is_null())
        continue;
      is_counted[first.position] = true;
      const IndexCodec codec(table_, index);
      codec.EncodeKeyPrefix(row, 1, &prefix);
      const std::unique_ptr<Cursor> cursor =
          partition_.Scan(MakePrefixRange(prefix), ScanDirection::kForward);
      plan::PartitionSample::Column& column = sample_.columns[first.position];
      for (size_t i = 0; i < kMaxDiveEntryCount && cursor->Next(); ++i) {
        TL_RETURN_IF_ERROR(codec.DecodeValue(cursor->value(), &entry));
        const bool has_same_shard_key = std::ranges::all_of(
            table_.shard_key, [&](uint32_t position) { return entry[position] == row[position]; });
        (has_same_shard_key ? column.same_shard_key_count : column.other_shard_key_count) += weight;
      }
      TL_RETURN_IF_ERROR(cursor->status());
    }
    return OkStatus();
  }

  const catalog::Table& table_;
  IndexCodec primary_codec_;
  access::ProgramContext& context_;
  access::PartitionAccess& partition_;
  std::set<uint32_t> sampled_positions_;
  size_t read_row_count_ = 0;
  size_t read_size_ = 0;
  // Equal data gives equal statistics.
  std::minstd_rand random_;
  std::vector<std::pair<std::string, double>> chosen_rows_;  // Keys and weights.
  plan::PartitionSample sample_;
};

class SampleProgram final : public access::LoadedProgram {
 public:
  explicit SampleProgram(catalog::TablePointer table) : table_(std::move(table)) {}

  Status Run(access::ProgramContext& context) const override {
    return PartitionSampler(*table_, context).WriteSample();
  }

 private:
  catalog::TablePointer table_;
};

Status ReadSample(ByteReader& reader, const catalog::Table& table,
                  std::vector<plan::PartitionSample>& samples) {
  plan::PartitionSample sample;
  sample.weights.resize(reader.ReadCount());
  for (double& weight : sample.weights) weight = reader.ReadFixed<double>();
  sample.columns.resize(table.columns.size());
  for (plan::PartitionSample::Column& column : sample.columns) {
    column.keys.resize(reader.ReadBool() ? sample.weights.size() : 0);
    for (std::string& key : column.keys) key = reader.ReadString();
    column.same_shard_key_count = reader.ReadFixed<double>();
    column.other_shard_key_count = reader.ReadFixed<double>();
  }
  sample.index_sizes.resize(table.indexes.size());
  for (double& size : sample.index_sizes) size = reader.ReadFixed<double>();
  if (!reader.ok()) return MakeMalformedError("table sample");
  samples.push_back(std::move(sample));
  return OkStatus();
}

}  // namespace

StatusOr<LoadedProgramPointer> LoadSampleProgram(ByteReader& reader) {
  TL_ASSIGN_OR_RETURN(catalog::TablePointer table, catalog::DecodeTable(reader.remaining()));
  return std::make_shared<SampleProgram>(std::move(table));
}

StatusOr<std::vector<plan::PartitionSample>> SampleTable(access::DataClient& client,
                                                         const catalog::Table& table) {
  const auto program = std::make_shared<const access::Program>(
      access::Program::Kind::kScan, std::vector<access::TableVersion>{{table.id, table.version}},
      MakeProgramHeader(ProgramKind::kSample) + EncodeTable(table));
  const std::unique_ptr<access::DataSession> session = client.CreateSession();
  const uint32_t partition_count = client.GetPartitionCount();
  std::vector<PartitionId> partitions(partition_count);
  std::iota(partitions.begin(), partitions.end(), 0);
  std::ranges::shuffle(partitions, std::minstd_rand(table.id));
  partitions.resize(std::min(partition_count, kMaxPartitionCount));
  if (table.IsUnsharded()) partitions = {GetPartitionOfHash(HashShardKey(""), partition_count)};

  std::vector<plan::PartitionSample> samples;
  size_t row_count = 0;
  uint32_t failure_count = 0;
  Status status = MakeError(errors::kRetryable, "The cluster has no partitions");
  for (const PartitionId partition : partitions) {
    CallChannel channel(session.get(), partition_count, {.timeout = kCallTimeout});
    status = channel.Finish([&]() -> Status {
      const access::Target target{partition};
      TL_ASSIGN_OR_RETURN(const CallResultPointer result,
                          channel.Call(program, {}, {&target, 1}, /*is_last=*/true));
      return ReadRecords(*result,
                         [&](ByteReader& reader) { return ReadSample(reader, table, samples); });
    }());
    if (!status.ok()) {
      if (!HasErrorCode(status, errors::kRetryable) || ++failure_count == kMaxFailureCount) break;
      continue;
    }
    if (samples.empty()) return MakeMalformedError("table sample");
    if (!table.IsSharded()) break;
    row_count += samples.back().weights.size();
    if (samples.size() >= kMinPartitionCount && row_count >= kMinSampledRowCount) break;
  }
  if (samples.empty()) return status;
  return samples;
}

}  // namespace twinleaf::execution
