#pragma once

#include "sql/planner/binding/syntax_binder.h"

namespace quorate::sql {

// Binds window definitions and calls, and adds their nodes to a query.
class WindowBinder : SyntaxBinder {
 public:
  using SyntaxBinder::SyntaxBinder;

  ExpressionPtr add_window_call(const PgQuery__FuncCall& call, ResolvedFunction function,
                                ExpressionList arguments);
  void check_window_definitions();
  PlanNodePtr add_window_nodes(PlanNodePtr input);

 private:
  const PgQuery__WindowDef& find_window_definition(std::string_view name, std::size_t limit) const;
  WindowNode bind_window_keys(const PgQuery__WindowDef& definition);
  void bind_window_frame(const PgQuery__WindowDef& definition, const WindowNode& window,
                         WindowCall& call);
  void bind_frame_offset(const Node& offset, const WindowNode& window, FrameUnit unit,
                         FrameBound& bound);
};

}  // namespace quorate::sql
