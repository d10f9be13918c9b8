#include "sql/parser/assignment_copies.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "sql/parser/parser.h"
#include "sql/parser/tokens.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/sql_error.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

constexpr std::size_t copy_size_per_token = 200;
constexpr std::size_t copy_size_per_byte = 5;
constexpr std::size_t max_copy_size = std::size_t{1} << 30U;

// Whether `=` or a comment follows a closing parenthesis.
bool may_assign_several_targets(std::string_view text) {
  for (std::size_t index = text.find(')'); index != std::string_view::npos;
       index = text.find(')', index + 1)) {
    const std::string_view rest =
        text.substr(std::min(text.find_first_not_of(" \t\n\r\f\v", index + 1), text.size()));
    if (rest.starts_with('=') || rest.starts_with("/*") || rest.starts_with("--")) {
      return true;
    }
  }
  return false;
}

// The tokens between one pair of brackets.
struct Group {
  // How often the tree contains the group.
  std::size_t occurrence_count = 1;
  std::size_t item_count = 1;
  bool is_target_list = false;
  bool is_in_set_list = false;
  // These two describe the current assignment of a SET list.
  std::size_t target_count = 1;
  bool has_case = false;
};

class CopySizeEstimator {
 public:
  void add_token(const Token& token) {
    // Any keyword may follow a dot as a column name.
    const PgQuery__Token kind =
        previous_kind_ == PG_QUERY__TOKEN__ASCII_46 ? PG_QUERY__TOKEN__IDENT : token.kind;
    classify_token(kind, std::exchange(previous_kind_, kind));
    const std::size_t token_size = copy_size_per_token + copy_size_per_byte * token.text.size();
    const std::size_t copy_count = get_occurrence_count() - 1;
    if (copy_count > (max_copy_size - copy_size_) / token_size) {
      throw SqlError(SqlState::program_limit_exceeded,
                     "assignments to lists of columns are too large")
          .with_hint("Assign each column separately.");
    }
    copy_size_ += copy_count * token_size;
  }

  [[nodiscard]] std::size_t get_copy_size() const { return copy_size_; }

 private:
  [[nodiscard]] std::size_t get_occurrence_count() const {
    return groups_.back().occurrence_count * groups_.back().target_count;
  }

  void classify_token(PgQuery__Token kind, PgQuery__Token previous_kind) {
    Group& group = groups_.back();
    const std::size_t closed_target_count = std::exchange(closed_target_count_, 0);
    const auto end_assignment = [&](bool continues_set_list) {
      group.is_in_set_list &= continues_set_list;
      group.target_count = 1;
      group.has_case = false;
    };
    switch (kind) {
      case PG_QUERY__TOKEN__ASCII_40:  // (
      case PG_QUERY__TOKEN__ASCII_91:  // [
        groups_.push_back({.occurrence_count = get_occurrence_count(),
                           .is_target_list = group.is_in_set_list &&
                                             (previous_kind == PG_QUERY__TOKEN__SET ||
                                              previous_kind == PG_QUERY__TOKEN__ASCII_44)});
        break;
      case PG_QUERY__TOKEN__ASCII_41:  // )
      case PG_QUERY__TOKEN__ASCII_93:  // ]
        if (groups_.size() > 1) {
          closed_target_count_ = group.is_target_list ? group.item_count : 0;
          groups_.pop_back();
        }
        break;
      case PG_QUERY__TOKEN__ASCII_61:  // =
        group.target_count = std::max(group.target_count, closed_target_count);
        break;
      case PG_QUERY__TOKEN__ASCII_44:  // ,
        ++group.item_count;
        end_assignment(/*continues_set_list=*/true);
        break;
      case PG_QUERY__TOKEN__SET:
        group.is_in_set_list = true;
        break;
      case PG_QUERY__TOKEN__CASE:
        group.has_case = true;
        break;
      case PG_QUERY__TOKEN__WHEN:
      case PG_QUERY__TOKEN__FROM:
        if (kind == PG_QUERY__TOKEN__WHEN ? !group.has_case
                                          : previous_kind != PG_QUERY__TOKEN__DISTINCT) {
          end_assignment(/*continues_set_list=*/false);
        }
        break;
      case PG_QUERY__TOKEN__WHERE:
      case PG_QUERY__TOKEN__RETURNING:
      case PG_QUERY__TOKEN__ASCII_59:  // ;
        end_assignment(/*continues_set_list=*/false);
        break;
      default:
        break;
    }
  }

  std::vector<Group> groups_{1};
  PgQuery__Token previous_kind_ = PG_QUERY__TOKEN__NUL;
  // Nonzero after the closing bracket of a target list.
  std::size_t closed_target_count_ = 0;
  std::size_t copy_size_ = 0;
};

}  // namespace

std::size_t estimate_assignment_copy_size(std::string_view text) {
  if (!may_assign_several_targets(text)) {
    return 0;
  }
  validate_utf8(text);
  CopySizeEstimator estimator;
  std::size_t token_count = 0;
  StepCounter step_counter;
  visit_tokens(text, [&](const Token& token) {
    step_counter.count_step();
    // A text with more tokens is refused before it is parsed.
    if (!token.is_comment() && ++token_count <= max_token_count) {
      estimator.add_token(token);
    }
  });
  return estimator.get_copy_size();
}

}  // namespace quorate::sql
