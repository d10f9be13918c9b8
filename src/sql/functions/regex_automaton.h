#pragma once

// Chooses the end of a match and its capture groups by PostgreSQL's rules, which RE2 does not
// implement. See journal/regular-expressions.md.

#include <bitset>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "sql/types/regex_parser.h"

namespace quorate::sql {

// A nondeterministic automaton in which every subexpression has its own entry and exit states, so
// that it can run alone, forward or backward. Immutable.
class RegexAutomaton {
 public:
  // Throws 2201B if the automaton would be too large.
  explicit RegexAutomaton(const RegexNode& root, std::size_t max_state_count = 100'000);

 private:
  friend class RegexSimulator;
  using StateIndex = std::uint32_t;
  static constexpr std::uint32_t no_label = UINT32_MAX;

  struct Fragment {
    StateIndex entry = 0;
    StateIndex exit = 0;
  };
  struct Lookaround {
    Fragment fragment;
    bool looks_behind;
    bool is_negated;
  };
  // An edge consumes a character unless its label has a constraint or a lookaround.
  struct Label {
    std::optional<RegexConstraint> constraint;
    std::optional<Lookaround> lookaround;
    std::bitset<128> ascii_members;
    CodePointRanges ranges;
  };
  struct Edge {
    StateIndex target;
    std::uint32_t label_index;
  };
  struct State {
    // Forward, then backward.
    absl::InlinedVector<Edge, 2> edges[2];
  };
  // The structure of a subexpression, as far as it decides the extent of capture groups.
  struct Part {
    enum class Kind : std::uint8_t { opaque, sequence, alternation, iteration, capture };

    Kind kind = Kind::opaque;
    Fragment fragment;
    bool prefers_shortest = false;
    std::size_t capture_number = 0;
    std::vector<Part> children;
    // For an iteration: where the rest starts after each repetition. The last serves all later
    // ones.
    std::vector<StateIndex> continuations;
  };

  StateIndex add_state();
  void add_edge(StateIndex source, StateIndex target, std::uint32_t label_index = no_label);
  Part add_node(const RegexNode& node);
  Part add_sequence(const RegexNode& node);
  Part add_repetition(const RegexNode& node);
  Part add_copies(const RegexNode& atom, int min_count, int max_count);
  void add_label(const RegexNode& node, Fragment fragment);

  std::size_t max_state_count_;
  std::vector<State> states_;
  std::vector<Label> labels_;
  std::size_t range_count_ = 0;
  Part root_;
};

// Runs one automaton over one text; both outlive it. Offsets are in bytes, at character boundaries.
class RegexSimulator {
 public:
  RegexSimulator(const RegexAutomaton& automaton, std::string_view text,
                 absl::FunctionRef<void()> check_interrupts);

  // The start of the first match from `offset` on.
  [[nodiscard]] std::optional<std::size_t> find_match_start(std::size_t offset);
  // The end of the preferred match that starts at `begin`.
  [[nodiscard]] std::optional<std::size_t> find_match_end(std::size_t begin);
  // Sets groups[n] for each group n that takes part. Precondition: [begin, end) is a match.
  void find_captures(std::size_t begin, std::size_t end, std::span<std::string_view> groups);

 private:
  using Part = RegexAutomaton::Part;
  using Fragment = RegexAutomaton::Fragment;
  using StateIndex = RegexAutomaton::StateIndex;
  // Bit n stands for the offset n bytes before the end of a range.
  using OffsetSet = std::vector<bool>;

  // Empties pending_states_, and appends the character edges that they lead to.
  template <bool is_backward>
  void follow_empty_edges(StateIndex final_state, std::size_t offset);
  // Passes the index of each character edge that accepts the character, and returns the new offset.
  template <bool is_backward>
  std::size_t consume_next_character(std::size_t offset, auto visit_edge);
  // Runs `fragment` from the offset `start` towards `limit`, and passes each offset at which it
  // matches to `visit_offset`, until that returns false.
  template <bool is_backward>
  void run_fragment(Fragment fragment, std::size_t start, std::size_t limit, auto visit_offset);
  [[nodiscard]] bool test_constraint(RegexConstraint constraint, std::size_t offset) const;
  bool test_lookaround(const RegexAutomaton::Lookaround& lookaround, std::size_t offset);
  bool matches_range(Fragment fragment, std::size_t begin, std::size_t end);
  OffsetSet find_match_starts(Fragment fragment, std::size_t begin, std::size_t end);
  // The preferred end of `part`, from `min_offset` on, among `rest_starts`.
  std::size_t choose_split(const Part& part, std::size_t begin, std::size_t min_offset,
                           std::size_t end, const OffsetSet& rest_starts);
  void divide_part(const Part& part, std::size_t begin, std::size_t end);
  void divide_sequence(const Part& part, std::size_t begin, std::size_t end);
  void divide_iteration(const Part& part, std::size_t begin, std::size_t end);

  const RegexAutomaton& automaton_;
  std::string_view text_;
  absl::FunctionRef<void()> check_interrupts_;
  std::span<std::string_view> groups_;
  // Runs lookarounds while this simulator is in the middle of a step.
  std::unique_ptr<RegexSimulator> nested_simulator_;
  // Per state: the last step that reached it.
  absl::InlinedVector<std::uint64_t, 64> visit_steps_;
  std::uint64_t step_ = 0;
  std::size_t unchecked_work_ = 0;
  absl::InlinedVector<StateIndex, 32> pending_states_;
  absl::InlinedVector<RegexAutomaton::Edge, 32> character_edges_;
};

}  // namespace quorate::sql
