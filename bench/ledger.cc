#include "bench/ledger.h"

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

StatusOr<std::vector<std::string>> ListLedgerFiles(const std::string& directory) {
  TL_ASSIGN_OR_RETURN(const auto names, io::LinuxDisk().ListDirectory(directory));
  std::vector<std::string> paths;
  for (const std::string& name : names) {
    if (name.ends_with(kExtension)) paths.push_back(fmt::format("{}/{}", directory, name));
  }
  return paths;
}

}  // namespace

Status Ledger::Save(const std::string& directory) const {
  TL_RETURN_IF_ERROR(io::LinuxDisk().CreateDirectories(directory));
  std::random_device random;
  const std::string path =
      fmt::format("{}/{:08x}{:08x}{}", directory, random(), random(), kExtension);
  std::ofstream file(path);
  file << kHeader << '\n';
  for (const WriteCounts& counts : {status_updates, hot_row_updates, restocks}) {
    file << counts.acknowledged << ' ' << counts.unknown << '\n';
  }
  for (const Payment& payment : payments) {
    file << static_cast<char>(payment.outcome) << ' ' << payment.customer_id << ' '
         << payment.order_id << ' ' << payment.cents << '\n';
  }
  return file.flush() ? OkStatus() : MakeSystemError(errno, "cannot write " + path);
}

StatusOr<Ledger> Ledger::Load(const std::string& directory) {
  Ledger ledger;
  TL_ASSIGN_OR_RETURN(const auto paths, ListLedgerFiles(directory));
  for (const std::string& path : paths) {
    std::ifstream file(path);
    std::string header;
    file >> header;
    for (WriteCounts* total : {&ledger.status_updates, &ledger.hot_row_updates, &ledger.restocks}) {
      if (total == &ledger.restocks && header == kHeaderWithoutRestocks) break;
      WriteCounts counts;
      file >> counts.acknowledged >> counts.unknown;
      total->acknowledged += counts.acknowledged;
      total->unknown += counts.unknown;
    }
    bool is_valid = file && (header == kHeader || header == kHeaderWithoutRestocks);
    for (char outcome = 0; is_valid && file >> outcome;) {
      Payment& payment = ledger.payments.emplace_back();
      payment.outcome = static_cast<Outcome>(outcome);
      is_valid =
          static_cast<bool>(file >> payment.customer_id >> payment.order_id >> payment.cents);
    }
    if (!is_valid) return MakeError(errors::kCorruption, "{} is not a complete ledger", path);
  }
  return ledger;
}

Status Ledger::Clear(const std::string& directory) {
  io::LinuxDisk disk;
  TL_RETURN_IF_ERROR(disk.CreateDirectories(directory));
  TL_ASSIGN_OR_RETURN(const auto paths, ListLedgerFiles(directory));
  for (const std::string& path : paths) TL_RETURN_IF_ERROR(disk.RemoveFile(path));
  return OkStatus();
}

}  // namespace twinleaf::bench
