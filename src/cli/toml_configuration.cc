#include "cli/toml_configuration.h"

#include <fmt/core.h>
#include <toml++/toml.h>

#include <iterator>
#include <string>
#include <utility>

namespace twinleaf::cli {
namespace {

void AddInput(const toml::node& value, CLI::ConfigItem& item) {
  if (const auto* text = value.as_string()) {
    item.inputs.push_back(text->get());
  } else if (const auto* number = value.as_integer()) {
    item.inputs.push_back(std::to_string(number->get()));
  } else if (const auto* flag = value.as_boolean()) {
    item.inputs.emplace_back(flag->get() ? "true" : "false");
  } else {
    throw CLI::ConfigError(fmt::format("--config, line {}: {} is not a string, integer or boolean",
                                       value.source().begin.line, item.fullname()));
  }
}

void AddItems(const toml::table& table, const std::vector<std::string>& parents,
              std::vector<CLI::ConfigItem>& items) {
  for (const auto& [key, value] : table) {
    CLI::ConfigItem item{.parents = parents, .name = std::string(key.str())};
    if (const toml::table* section = value.as_table()) {
      item.parents.push_back(item.name);
      AddItems(*section, item.parents, items);
    } else if (const toml::array* elements = value.as_array()) {
      for (const toml::node& element : *elements) AddInput(element, item);
    } else {
      AddInput(value, item);
    }
    if (!item.inputs.empty()) items.push_back(std::move(item));
  }
}

}  // namespace

std::vector<CLI::ConfigItem> TomlConfiguration::from_config(std::istream& input) const {
  // The library seeks in a stream, which a pipe does not allow.
  const std::string text(std::istreambuf_iterator<char>(input), {});
  std::vector<CLI::ConfigItem> items;
  try {
    AddItems(toml::parse(text), {}, items);
  } catch (const toml::parse_error& error) {
    throw CLI::ConfigError(fmt::format("--config, line {}: invalid TOML: {}",
                                       error.source().begin.line, error.description()));
  }
  return items;
}

}  // namespace twinleaf::cli
