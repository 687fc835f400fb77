#include "bench/ledger.h"

#include <array>
#include <cerrno>
#include <fstream>
#include <random>
#include <vector>

#include "base/errors.h"
#include "io/linux/linux_disk.h"

namespace twinleaf::bench {
namespace {

// A file is text: this header, six write counts, and one line for each payment.
constexpr std::string_view kHeader = "twinleaf-ledger-2";
constexpr std::string_view kHeaderWithoutRestocks = "twinleaf-ledger-1";
constexpr std::string_view kExtension = ".ledger";
constexpr std::array kWriteKinds = {&CountedWrites::status_updates, &CountedWrites::hot_row_updates,
                                    &CountedWrites::restocks};

StatusOr<std::vector<std::string>> ListLedgerFiles(const std::string& directory) {
  TL_ASSIGN_OR_RETURN(const auto names, io::LinuxDisk().ListDirectory(directory));
  std::vector<std::string> paths;
  for (const std::string& name : names) {
    if (name.ends_with(kExtension)) paths.push_back(fmt::format("{}/{}", directory, name));
  }
  return paths;
}

}  // namespace

CountedWrites& CountedWrites::operator+=(const CountedWrites& other) {
  for (const auto kind : kWriteKinds) {
    (this->*kind).acknowledged += (other.*kind).acknowledged;
    (this->*kind).unknown += (other.*kind).unknown;
  }
  return *this;
}

Status Ledger::Save(const std::string& directory) const {
  TL_RETURN_IF_ERROR(io::LinuxDisk().CreateDirectories(directory));
  std::random_device random;
  const std::string path =
      fmt::format("{}/{:08x}{:08x}{}", directory, random(), random(), kExtension);
  std::ofstream file(path);
  file << kHeader << '\n';
  for (const auto kind : kWriteKinds) {
    const WriteCounts& counts = counted_writes.*kind;
    file << counts.acknowledged << ' ' << counts.unknown << '\n';
  }
  for (const Payment& payment : payments) {
    file << static_cast<char>(payment.outcome) << ' ' << payment.customer_id << ' '
         << payment.order_id << ' ' << payment.cents << '\n';
  }
  return file.flush() ? OkStatus() : MakeSystemError(errno, "cannot write " + path);
}

Status Ledger::Clear(const std::string& directory) {
  io::LinuxDisk disk;
  TL_RETURN_IF_ERROR(disk.CreateDirectories(directory));
  TL_ASSIGN_OR_RETURN(const auto paths, ListLedgerFiles(directory));
  for (const std::string& path : paths) TL_RETURN_IF_ERROR(disk.RemoveFile(path));
  return OkStatus();
}

StatusOr<LedgerReader> LedgerReader::Open(const std::string& directory) {
  LedgerReader reader;
  TL_ASSIGN_OR_RETURN(reader.unread_paths_, ListLedgerFiles(directory));
  return reader;
}

StatusOr<std::vector<Ledger::Payment>> LedgerReader::ReadPayments(size_t max_count) {
  std::vector<Ledger::Payment> payments;
  while (payments.size() < max_count) {
    const bool has_payment = file_.is_open() && !(file_ >> std::ws).eof();
    if (!has_payment && unread_paths_.empty()) break;
    if (!(has_payment ? ReadPayment(payments.emplace_back()) : OpenNextFile())) {
      return MakeError(errors::kCorruption, "{} is not a complete ledger", path_);
    }
  }
  return payments;
}

bool LedgerReader::OpenNextFile() {
  path_ = std::move(unread_paths_.back());
  unread_paths_.pop_back();
  file_ = std::ifstream(path_);
  std::string header;
  file_ >> header;
  CountedWrites writes;
  for (const auto kind : kWriteKinds) {
    if (kind == &CountedWrites::restocks && header == kHeaderWithoutRestocks) break;
    file_ >> (writes.*kind).acknowledged >> (writes.*kind).unknown;
  }
  counted_writes_ += writes;
  return file_ && (header == kHeader || header == kHeaderWithoutRestocks);
}

bool LedgerReader::ReadPayment(Ledger::Payment& payment) {
  payment.outcome = static_cast<Outcome>(file_.get());
  return static_cast<bool>(file_ >> payment.customer_id >> payment.order_id >> payment.cents);
}

}  // namespace twinleaf::bench
