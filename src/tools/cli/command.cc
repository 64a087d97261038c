#include "tools/cli/command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdlib>

namespace evac {
namespace {

constexpr int kExitFailure = 1;
constexpr int kExitUsage = 2;

/// Every level declares the common options, so that they are accepted anywhere on the line.
void add_common_options(CLI::App& app, Invocation& invocation) {
  constexpr auto kGroup = "Common options";
  app.add_option("--cluster", invocation.cluster_path,
                 "Local cluster directory or client configuration file (default: $EVAC_CLUSTER)")
      ->type_name("PATH")
      ->multi_option_policy(CLI::MultiOptionPolicy::TakeLast)
      ->group(kGroup);
  app.add_flag_callback(
         "--json", [&invocation] { invocation.is_json = true; }, "Print one JSON document")
      ->group(kGroup);
  app.get_help_ptr()->group(kGroup);
}

std::string format_examples(const std::vector<std::string>& examples) {
  return fmt::format("Examples:\n  {}", fmt::join(examples, "\n  "));
}

/// Returns the most specific command that the arguments named, and its whole name.
std::pair<const CLI::App*, std::string> find_named_command(const CLI::App& root) {
  const CLI::App* app = &root;
  std::string name = root.get_name();
  while (!app->get_subcommands().empty()) {
    app = app->get_subcommands().front();
    name += " " + app->get_name();
  }
  return {app, name};
}

int report_usage_error(const CLI::App& root, std::string_view message) {
  print_diagnostic("evac: {}\nRun `{} --help` for usage and examples.\n", message,
                   find_named_command(root).second);
  return kExitUsage;
}

int report_parse_error(const CLI::App& root, const CLI::ParseError& error) {
  if (error.get_exit_code() == 0) return root.exit(error);
  // A misspelled argument explains more than the missing requirement that results from it.
  const std::vector<std::string> unknown_arguments = root.remaining(true);
  if (unknown_arguments.empty()) return report_usage_error(root, error.what());
  return report_usage_error(root, fmt::format("unknown argument '{}'", unknown_arguments.front()));
}

}  // namespace

Result<std::string> Invocation::get_cluster_path() {
  if (!cluster_path.empty()) return cluster_path;
  return make_usage_error("no cluster selected: pass --cluster PATH or set EVAC_CLUSTER");
}

Result<ClientConfig> Invocation::load_client_config() {
  return evac::load_client_config(EVAC_TRY(get_cluster_path()));
}

std::unexpected<Error> Invocation::make_usage_error(std::string message) {
  has_usage_error = true;
  return std::unexpected(Error{ErrorCode::invalid_argument, std::move(message)});
}

Command::Command(CLI::App& app, Invocation& invocation, Action& selected_action)
    : app_(&app), invocation_(&invocation), selected_action_(&selected_action) {
  add_common_options(app, invocation);
}

Command Command::add_group(const std::string& name, const std::string& description) {
  app_->require_subcommand(0, 1);
  CLI::App* child = app_->add_subcommand(name, description)->group("Commands")->footer("");
  return {*child, *invocation_, *selected_action_};
}

Command Command::add_command(const std::string& name, const std::string& description,
                             const std::vector<std::string>& examples, Action action) {
  Command command = add_group(name, description);
  command.app_->footer(format_examples(examples));
  // A nested command is parsed after its parent, so it replaces the parent's action.
  command.app_->preparse_callback(
      [selected = selected_action_, action = std::move(action)](size_t) { *selected = action; });
  return command;
}

Command& Command::add_consumer(const OptionSpecification& option, bool is_list, Consumer consume) {
  const auto consume_all = [name = option.name,
                            consume = std::move(consume)](const CLI::results_t& texts) {
    for (const std::string& text : texts) {
      const Result<void> result = consume(text);
      if (!result) throw CLI::ValidationError(name, result.error().message);
    }
    return true;
  };
  CLI::Option* added = app_->add_option(option.name, consume_all, option.description);
  added->type_name(option.value_name)->required(option.presence == Presence::required);
  if (is_list) added->expected(1, -1)->allow_extra_args();
  return *this;
}

Command& Command::add_list(const OptionSpecification& option, std::vector<std::string>& values) {
  return add_consumer(option, true, [&values](std::string_view text) -> Result<void> {
    values.emplace_back(text);
    return {};
  });
}

Command& Command::add_flag(const std::string& name, const std::string& description, bool& value) {
  app_->add_flag(name, value, description);
  return *this;
}

int run_command_line(int argument_count, char** arguments,
                     std::span<const CommandRegistrar> registrars) {
  Invocation invocation;
  if (const char* path = std::getenv("EVAC_CLUSTER")) invocation.cluster_path = path;
  Action action;
  CLI::App app("evacstore: a replicated block store that drains disks before they fail", "evac");
  app.set_version_flag("--version", "evac " EVAC_VERSION);
  app.get_formatter()->label("SUBCOMMAND", "COMMAND");
  app.footer(format_examples({"export EVAC_CLUSTER=$HOME/demo-cluster", "evac cluster up",
                              "evac volume create scans --size 1GiB", "evac volume uri scans",
                              "evac disk drain disk-1 --wait"}));
  const Command root(app, invocation, action);
  for (const CommandRegistrar register_commands : registrars) register_commands(root);

  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return report_parse_error(app, error);
  }
  if (!action) {
    print_diagnostic("evac: expected a command\n\n{}", app.help());
    return kExitUsage;
  }
  Result<void> result = action(invocation);
  if (result && (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)) {
    result = make_system_error(ErrorCode::io_error, "cannot write to stdout", errno);
  }
  if (result) return 0;
  if (invocation.has_usage_error) return report_usage_error(app, result.error().message);
  print_diagnostic("evac: {}\n", result.error().message);
  return kExitFailure;
}

}  // namespace evac
