#include "config/config_table.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <numeric>
#include <set>
#include <sstream>

#include "base/ids.h"
#include "config/text_file.h"
#include "net/network.h"

namespace evac {
namespace {

constexpr size_t kMaximumFileSize = 4 * kMiB;
/// toml++ recurses once for each dot of a dotted key, without a limit of its own.
constexpr ptrdiff_t kMaximumDotCount = 8192;

struct TableState {
  const toml::table* table;
  std::set<std::string, std::less<>> known_keys;
};

/// Levenshtein distance; letter case in `typed` is ignored.
size_t compute_edit_distance(std::string_view typed, std::string_view known) {
  std::vector<size_t> row(known.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const unsigned char letter : typed) {
    size_t diagonal = row[0]++;
    for (size_t index = 1; index < row.size(); ++index) {
      const size_t substitution = diagonal + (std::tolower(letter) == known[index - 1] ? 0 : 1);
      diagonal = row[index];
      row[index] = std::min({substitution, row[index] + 1, row[index - 1] + 1});
    }
  }
  return row.back();
}

std::string suggest_key(std::string_view key, const TableState& state) {
  const auto get_distance = [&](std::string_view known) {
    return compute_edit_distance(key, known);
  };
  const auto closest = std::ranges::min_element(state.known_keys, {}, get_distance);
  if (closest != state.known_keys.end() && get_distance(*closest) <= 1 + closest->size() / 4) {
    return fmt::format("did you mean '{}'?", *closest);
  }
  return fmt::format("the keys of this table are {}", fmt::join(state.known_keys, ", "));
}

std::optional<std::string> convert_to_text(const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* integer = node.as_integer()) return fmt::to_string(integer->get());
  if (const auto* number = node.as_floating_point()) return fmt::to_string(number->get());
  if (const auto* boolean = node.as_boolean()) return fmt::to_string(boolean->get());
  return std::nullopt;
}

}  // namespace

struct ConfigTable::Document {
  const toml::node* find_node(size_t table_index, std::string_view key) {
    tables[table_index].known_keys.emplace(key);
    return tables[table_index].table->get(key);
  }

  size_t add_table(const toml::table& table) {
    tables.push_back({&table});
    return tables.size() - 1;
  }

  std::filesystem::path path;
  toml::table root;
  std::vector<TableState> tables;
  Result<void> status;
};

ConfigTable::ConfigTable(std::shared_ptr<Document> document, size_t table_index)
    : document_(std::move(document)), table_index_(table_index) {}

Result<ConfigTable> ConfigTable::load_file(const std::filesystem::path& path) {
  const std::string text = EVAC_TRY(read_text_file(path, kMaximumFileSize));
  if (std::ranges::count(text, '.') > kMaximumDotCount) {
    return make_error(ErrorCode::invalid_argument, "{} has more than the limit of {} dots",
                      path.string(), kMaximumDotCount);
  }
  auto document = std::make_shared<Document>(path);
  try {
    document->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::invalid_argument, "{}:{}: invalid TOML: {}", path.string(),
                      error.source().begin.line, error.description());
  }
  const size_t root_index = document->add_table(document->root);
  return ConfigTable(std::move(document), root_index);
}

std::optional<std::string> ConfigTable::read_text(std::string_view key) {
  const toml::node* node = document_->find_node(table_index_, key);
  if (node == nullptr) return std::nullopt;
  auto text = convert_to_text(*node);
  if (!text) reject_key(key, "expected a string, a number or a boolean");
  return text;
}

std::vector<std::string> ConfigTable::read_texts(std::string_view key) {
  std::vector<std::string> texts;
  const toml::node* node = document_->find_node(table_index_, key);
  if (node == nullptr) return texts;
  const toml::array* array = node->as_array();
  if (array == nullptr || !std::all_of(array->begin(), array->end(),
                                       [](const toml::node& item) { return item.is_string(); })) {
    reject_key(key, R"(expected an array of strings, such as ["a", "b"])");
    return texts;
  }
  for (const toml::node& item : *array) texts.push_back(item.as_string()->get());
  return texts;
}

std::vector<ConfigTable> ConfigTable::read_tables(std::string_view key) {
  std::vector<ConfigTable> tables;
  const toml::node* node = document_->find_node(table_index_, key);
  if (node == nullptr) return tables;
  if (!node->is_array_of_tables()) {
    reject_key(key, fmt::format("expected tables with the header [[{}]]", key));
    return tables;
  }
  for (const toml::node& item : *node->as_array()) {
    tables.push_back({document_, document_->add_table(*item.as_table())});
  }
  return tables;
}

std::optional<ConfigTable> ConfigTable::read_table(std::string_view key) {
  const toml::node* node = document_->find_node(table_index_, key);
  if (node == nullptr) return std::nullopt;
  if (node->is_table()) return ConfigTable(document_, document_->add_table(*node->as_table()));
  reject_key(key, fmt::format("expected a table with the header [{}]", key));
  return std::nullopt;
}

void ConfigTable::require_key(std::string_view key) {
  const toml::node* node = document_->find_node(table_index_, key);
  if (node == nullptr) {
    reject_key(key, "required, but missing from this table");
  } else if (node->is_array() && node->as_array()->empty()) {
    reject_key(key, "expected at least one element");
  }
}

void ConfigTable::reject_key(std::string_view key, std::string_view reason) {
  if (!document_->status) return;
  const toml::node* node = document_->find_node(table_index_, key);
  if (node == nullptr) node = document_->tables[table_index_].table;
  document_->status =
      make_error(ErrorCode::invalid_argument, "{}:{}: key '{}': {}", document_->path.string(),
                 std::max(node->source().begin.line, 1U), key, reason);
}

Result<void> ConfigTable::get_status() const { return document_->status; }

Result<void> ConfigTable::finish() const {
  for (const TableState& state : document_->tables) {
    for (const auto& [key, node] : *state.table) {
      if (state.known_keys.contains(key.str())) continue;
      return make_error(ErrorCode::invalid_argument, "{}:{}: unknown key '{}'; {}",
                        document_->path.string(), key.source().begin.line, key.str(),
                        suggest_key(key.str(), state));
    }
  }
  return get_status();
}

std::filesystem::path ConfigTable::get_directory() const {
  return std::filesystem::absolute(document_->path).parent_path();
}

void ConfigTable::read_path(std::string_view key, std::filesystem::path& path) {
  std::string text;
  read_optional(key, text, parse_text);
  if (!text.empty()) path = (get_directory() / text).lexically_normal();
}

Result<std::string> parse_text(std::string_view text) {
  if (text.empty()) return make_error(ErrorCode::invalid_argument, "the value is empty");
  return std::string(text);
}

Result<std::string> parse_address_text(std::string_view text) {
  return format_address(EVAC_TRY(parse_address(text)));
}

std::string quote_toml(std::string_view text) {
  std::ostringstream output;
  output << toml::toml_formatter(toml::value<std::string>(std::string(text)),
                                 toml::format_flags::allow_unicode_strings);
  return output.str();
}

std::string quote_toml(const std::vector<std::string>& texts) {
  std::vector<std::string> literals;
  literals.reserve(texts.size());
  for (const std::string& text : texts) literals.push_back(quote_toml(text));
  return fmt::format("[{}]", fmt::join(literals, ", "));
}

}  // namespace evac
