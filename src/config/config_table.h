#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace evac {

/// Reads typed values from one table of a TOML file.
///
/// Reading never fails. Errors are recorded with their file, line and key, and `finish` returns the
/// one that explains most: an unknown key (one that nobody read), otherwise the first error.
/// A parser is a function from std::string_view to Result<T>; it also receives TOML numbers and
/// booleans as text.
class ConfigTable {
 public:
  /// Returns the root table of the file.
  static Result<ConfigTable> load_file(const std::filesystem::path& path);

  /// Leaves `value` unchanged if `key` is absent.
  template <typename T, typename Parser>
  void read_optional(std::string_view key, T& value, const Parser& parse) {
    if (const auto text = read_text(key)) store_parsed(key, parse(*text), value);
  }

  template <typename T, typename Parser>
  void read_required(std::string_view key, T& value, const Parser& parse) {
    require_key(key);
    read_optional(key, value, parse);
  }

  /// Appends the elements of the array `key`, if it is present.
  template <typename T, typename Parser>
  void read_list(std::string_view key, std::vector<T>& values, const Parser& parse) {
    for (const std::string& text : read_texts(key)) {
      store_parsed(key, parse(text), values.emplace_back());
    }
  }

  /// Like read_optional, for a path that is absolute or starts at the directory of the file.
  void read_path(std::string_view key, std::filesystem::path& path);

  /// Returns the tables of `[[key]]`.
  std::vector<ConfigTable> read_tables(std::string_view key);
  /// Returns the table `[key]`, if it is present.
  std::optional<ConfigTable> read_table(std::string_view key);

  /// Records an error if `key` is absent or an empty array.
  void require_key(std::string_view key);
  void reject_key(std::string_view key, std::string_view reason);
  /// Returns the first recorded error, without a check for unknown keys.
  Result<void> get_status() const;
  /// Checks all tables of the file. Call it after the last read.
  Result<void> finish() const;

  /// The absolute directory of the file, against which relative paths are resolved.
  std::filesystem::path get_directory() const;

 private:
  struct Document;

  ConfigTable(std::shared_ptr<Document> document, size_t table_index);

  template <typename Parsed, typename T>
  void store_parsed(std::string_view key, Result<Parsed> parsed, T& value) {
    if (parsed) {
      value = std::move(*parsed);
    } else {
      reject_key(key, parsed.error().message);
    }
  }

  std::optional<std::string> read_text(std::string_view key);
  std::vector<std::string> read_texts(std::string_view key);

  std::shared_ptr<Document> document_;
  size_t table_index_;
};

/// Parser of any non-empty text.
Result<std::string> parse_text(std::string_view text);
/// Parser of "host:port" that keeps the text.
Result<std::string> parse_address_text(std::string_view text);
/// Returns `text` as a TOML string literal.
std::string quote_toml(std::string_view text);
/// Returns `texts` as a TOML array of strings.
std::string quote_toml(const std::vector<std::string>& texts);

}  // namespace evac
