#include "sql/parser/nesting_depth.h"

#include <algorithm>
#include <vector>

#include "sql/parser/nodes.h"
#include "sql/parser/parser.h"
#include "sql/parser/tokens.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

// An upper bound on the depth of the tokens between one pair of brackets. Separators split them
// into terms that become siblings; within a term, any operator or keyword may add a level.
struct Group {
  bool is_case = false;
  // The next AND belongs to a BETWEEN, and does not separate terms.
  std::size_t open_between_count = 0;
  // Joins and set operations nest across separators.
  std::size_t chain_length = 0;
  std::size_t term_operator_count = 0;
  std::size_t term_child_depth = 0;
  std::size_t deepest_term_depth = 0;

  void end_term() {
    deepest_term_depth = std::max(deepest_term_depth, term_operator_count + term_child_depth);
    term_operator_count = 0;
    term_child_depth = 0;
  }
  [[nodiscard]] std::size_t get_depth() const {
    return chain_length + std::max(deepest_term_depth, term_operator_count + term_child_depth);
  }
};

class DepthEstimator {
 public:
  void add_token(PgQuery__Token token) {
    if (++token_count_ > max_token_count) {
      throw_sql_error(SqlState::program_limit_exceeded, "query text has more than {} tokens",
                      max_token_count);
    }
    // Any keyword may follow a dot as a column name.
    const bool is_qualified_name = std::exchange(follows_dot_, token == PG_QUERY__TOKEN__ASCII_46);
    if (!is_qualified_name) {
      classify_token(token);
    }
    check_depth(groups_.size() + groups_.back().get_depth());
  }

  // A column label `case` leaves a group open in a valid statement.
  void finish_statement() {
    close_case_groups();
    check_depth(groups_.size() + groups_.back().get_depth());
  }

 private:
  static void check_depth(std::size_t depth) {
    if (depth > max_nesting_depth) {
      throw SqlError(SqlState::statement_too_complex, "statement is nested too deeply")
          .with_detail(fmt::format("The limit is {} levels.", max_nesting_depth));
    }
  }

  void classify_token(PgQuery__Token token) {
    Group& group = groups_.back();
    switch (token) {
      case PG_QUERY__TOKEN__IDENT:
      case PG_QUERY__TOKEN__ICONST:
      case PG_QUERY__TOKEN__FCONST:
      case PG_QUERY__TOKEN__SCONST:
      case PG_QUERY__TOKEN__PARAM:
      case PG_QUERY__TOKEN__ASCII_46:  // .
      case PG_QUERY__TOKEN__CROSS:
      case PG_QUERY__TOKEN__NATURAL:
      case PG_QUERY__TOKEN__INNER_P:
      case PG_QUERY__TOKEN__LEFT:
      case PG_QUERY__TOKEN__RIGHT:
      case PG_QUERY__TOKEN__FULL:
      case PG_QUERY__TOKEN__OUTER_P:
        break;
      case PG_QUERY__TOKEN__ASCII_40:  // (
      case PG_QUERY__TOKEN__ASCII_91:  // [
      case PG_QUERY__TOKEN__CASE:
        groups_.push_back({.is_case = token == PG_QUERY__TOKEN__CASE});
        break;
      case PG_QUERY__TOKEN__END_P:
        if (group.is_case) {
          close_group();
        }
        break;
      case PG_QUERY__TOKEN__ASCII_41:  // )
      case PG_QUERY__TOKEN__ASCII_93:  // ]
        close_case_groups();
        if (groups_.size() > 1) {
          close_group();
        }
        break;
      case PG_QUERY__TOKEN__ASCII_59:  // ;
        finish_statement();
        if (groups_.size() == 1) {
          groups_.back() = {};
        }
        break;
      case PG_QUERY__TOKEN__BETWEEN:
        ++group.open_between_count;
        ++group.term_operator_count;
        break;
      case PG_QUERY__TOKEN__AND:
        if (group.open_between_count > 0) {
          --group.open_between_count;
        } else {
          group.end_term();
        }
        break;
      case PG_QUERY__TOKEN__ASCII_44:  // ,
      case PG_QUERY__TOKEN__OR:
      case PG_QUERY__TOKEN__WHEN:
      case PG_QUERY__TOKEN__ON:
      case PG_QUERY__TOKEN__USING:
        group.end_term();
        break;
      case PG_QUERY__TOKEN__JOIN:
        // It can also name a function or a type, so it ends neither a term nor a CASE.
        ++std::ranges::find(groups_.rbegin(), groups_.rend(), false, &Group::is_case)->chain_length;
        break;
      case PG_QUERY__TOKEN__UNION:
      case PG_QUERY__TOKEN__INTERSECT:
      case PG_QUERY__TOKEN__EXCEPT:
        close_case_groups();
        ++groups_.back().chain_length;
        groups_.back().end_term();
        break;
      default:
        ++group.term_operator_count;
    }
  }

  // For a token that cannot be inside CASE ... END: each open CASE was a column label.
  void close_case_groups() {
    while (groups_.back().is_case) {
      close_group();
    }
  }

  void close_group() {
    const std::size_t depth = groups_.back().get_depth() + 1;
    groups_.pop_back();
    groups_.back().term_child_depth = std::max(groups_.back().term_child_depth, depth);
  }

  std::vector<Group> groups_{1};
  bool follows_dot_ = false;
  std::size_t token_count_ = 0;
};

}  // namespace

void check_nesting_depth(std::string_view text) {
  // Every level takes at least one byte.
  if (text.size() <= max_nesting_depth) {
    return;
  }
  DepthEstimator estimator;
  visit_tokens(text, [&](const Token& token) {
    if (!token.is_comment()) {
      estimator.add_token(token.kind);
    }
  });
  estimator.finish_statement();
}

}  // namespace quorate::sql
