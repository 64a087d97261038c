#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "config/client_config.h"
#include "config/config_table.h"
#include "config/units.h"

namespace CLI {  // NOLINT(readability-identifier-naming): declared by CLI11.
class App;
}

namespace evac {

/// The options that every command accepts.
struct Invocation {
  /// Returns the value of --cluster or EVAC_CLUSTER; a usage error if there is none.
  Result<std::string> get_cluster_path();
  Result<ClientConfig> load_client_config();
  /// Returns an error for which the program exits with status 2.
  std::unexpected<Error> make_usage_error(std::string message);

  std::string cluster_path;
  /// The command must print exactly one JSON document on stdout.
  bool is_json = false;
  bool has_usage_error = false;
};

/// Executes a command. An error is printed on stderr, and the program exits with status 1.
using Action = std::function<Result<void>(Invocation&)>;

enum class Presence : uint8_t { optional, required };

struct OptionSpecification {
  /// "--size" declares an option; "NAME" declares a positional argument.
  std::string name;
  /// Placeholder in the help text, such as "SIZE".
  std::string value_name;
  /// Should name the default value, if there is one.
  std::string description;
  Presence presence = Presence::optional;
};

/// A handle to one node of the command tree. It hides CLI11, which is slow to compile.
/// Option variables must outlive the tree: keep them in a shared_ptr that the action captures.
class Command {
 public:
  Command(CLI::App& app, Invocation& invocation, Action& selected_action);

  /// Adds a node that only holds further commands.
  Command add_group(const std::string& name, const std::string& description);
  /// Adds a command. `examples` are whole command lines for --help.
  Command add_command(const std::string& name, const std::string& description,
                      const std::vector<std::string>& examples, Action action);

  /// `parse` maps std::string_view to a Result (see config/units.h); its errors are usage errors.
  /// `value` may be a std::optional. It is unchanged if the option is absent.
  template <typename T, typename Parser>
  Command& add_option(const OptionSpecification& option, T& value, Parser parse) {
    return add_consumer(option, false,
                        [&value, parse = std::move(parse)](std::string_view text) -> Result<void> {
                          value = EVAC_TRY(parse(text));
                          return {};
                        });
  }

  /// Adds a positional argument that takes any number of values.
  Command& add_list(const OptionSpecification& option, std::vector<std::string>& values);
  Command& add_flag(const std::string& name, const std::string& description, bool& value);

 private:
  using Consumer = std::function<Result<void>(std::string_view)>;

  Command& add_consumer(const OptionSpecification& option, bool is_list, Consumer consume);

  CLI::App* app_;
  Invocation* invocation_;
  Action* selected_action_;
};

/// Adds the commands of one source file to the root of the tree.
using CommandRegistrar = void (*)(Command root);

/// Parses the arguments, runs the selected command and returns the exit status.
int run_command_line(int argument_count, char** arguments,
                     std::span<const CommandRegistrar> registrars);

/// Unlike fmt::print, does not throw if stderr is a closed pipe or on a full disk.
template <typename... Args>
void print_diagnostic(fmt::format_string<Args...> format, Args&&... args) {
  std::fputs(fmt::format(format, std::forward<Args>(args)...).c_str(), stderr);
}

}  // namespace evac
