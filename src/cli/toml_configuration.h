#ifndef TWINLEAF_CLI_TOML_CONFIGURATION_H_
#define TWINLEAF_CLI_TOML_CONFIGURATION_H_

#include <CLI/CLI.hpp>
#include <istream>
#include <vector>

namespace twinleaf::cli {

// Reads the file of `--config` as TOML. Each table has the options of the subcommand with its name.
class TomlConfiguration final : public CLI::ConfigBase {
 public:
  // Throws CLI::ConfigError, which is how CLI11 expects a failure.
  std::vector<CLI::ConfigItem> from_config(std::istream& input) const override;
};

}  // namespace twinleaf::cli

#endif  // TWINLEAF_CLI_TOML_CONFIGURATION_H_
