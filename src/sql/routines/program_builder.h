#pragma once

#include <span>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "sql/routines/program.h"

namespace quorate::sql {

// Collects the parts of a Program, and resolves the names of its variables.
class ProgramBuilder {
 public:
  void open_namespace(std::string label) { namespaces_.push_back({std::move(label)}); }
  void close_namespace() { namespaces_.pop_back(); }

  // Opens a namespace with the routine's name, its parameters and FOUND.
  void declare_parameters(const Routine& routine);
  // Both throw 42601 if the innermost namespace has the name.
  VariableIndex declare_variable(Variable variable);
  void declare_alias(const std::string& name, VariableIndex variable);

  // Innermost first. Marks the variables as used.
  [[nodiscard]] std::vector<VariableUse::Match> find_matches(std::span<const std::string> names);

  FragmentIndex add_fragment(ParsedStatement parsed, bool is_expression);
  Address add_instruction(instructions::Operation operation);
  [[nodiscard]] Address get_next_address() const {
    return static_cast<Address>(program.instructions.size());
  }

  Program program;
  // Those of the next instructions.
  std::uint32_t line = 0;
  std::string_view statement_name;

 private:
  struct Namespace {
    std::string label;
    absl::flat_hash_map<std::string, VariableIndex> variables;
  };

  std::vector<Namespace> namespaces_;
};

// The statements of EXECUTE. Its variables, without types, are $1 to $`argument_count`.
[[nodiscard]] Program parse_dynamic_statements(std::string_view text, std::size_t argument_count);

}  // namespace quorate::sql
