#pragma once

#include "sql/functions/builtins.h"
#include "sql/functions/text_search/dictionary.h"

namespace quorate::sql {

// Calls the others.
void register_text_search_functions(FunctionRegistry& registry);

void register_document_functions(FunctionRegistry& registry);
void register_headline_functions(FunctionRegistry& registry);
void register_normalization_functions(FunctionRegistry& registry);
void register_query_functions(FunctionRegistry& registry);
void register_ranking_functions(FunctionRegistry& registry);
void register_trigram_functions(FunctionRegistry& registry);

// Adds the function with and without a first parameter of type regconfig.
inline void add_language_function(FunctionRegistry& registry, const std::string& name,
                                  std::vector<Type> parameter_types, Type result_type,
                                  ScalarFunction function) {
  registry.add_function(name, parameter_types, result_type, function, default_language_options);
  parameter_types.insert(parameter_types.begin(), types::regconfig);
  registry.add_function(name, parameter_types, result_type, function, text_search_options);
}

}  // namespace quorate::sql
