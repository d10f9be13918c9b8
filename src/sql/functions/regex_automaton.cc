#include "sql/functions/regex_automaton.h"

#include <algorithm>

#include <absl/strings/ascii.h>

#include "sql/types/text.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_range_count = 500'000;
constexpr std::size_t interrupt_check_work = 1U << 14U;

bool is_word_byte(char byte) {
  return absl::ascii_isalnum(byte) || byte == '_';
}

}  // namespace

RegexAutomaton::RegexAutomaton(const RegexNode& root, std::size_t max_state_count)
    : max_state_count_(max_state_count) {
  root_ = add_node(root);
}

RegexAutomaton::StateIndex RegexAutomaton::add_state() {
  if (states_.size() == max_state_count_ || range_count_ > max_range_count) {
    throw_invalid_regex("regular expression is too complex");
  }
  states_.emplace_back();
  return static_cast<StateIndex>(states_.size() - 1);
}

void RegexAutomaton::add_edge(StateIndex source, StateIndex target, std::uint32_t label_index) {
  states_[source].edges[0].push_back({target, label_index});
  states_[target].edges[1].push_back({source, label_index});
}

void RegexAutomaton::add_label(const RegexNode& node, Fragment fragment) {
  std::optional<Lookaround> lookaround;
  if (node.kind == RegexNode::Kind::lookaround) {
    lookaround = {add_node(node.children[0]).fragment, node.looks_behind, node.is_negated};
  }
  add_edge(fragment.entry, fragment.exit, static_cast<std::uint32_t>(labels_.size()));
  Label& label = labels_.emplace_back(Label{.lookaround = lookaround});
  if (node.kind == RegexNode::Kind::constraint) {
    label.constraint = node.constraint;
  }
  for (const auto& [first, last] : node.ranges) {
    for (char32_t member = first; member <= last && member < label.ascii_members.size(); ++member) {
      label.ascii_members.set(member);
    }
    if (last >= label.ascii_members.size()) {
      label.ranges.emplace_back(first, last);
      ++range_count_;
    }
  }
}

RegexAutomaton::Part RegexAutomaton::add_node(const RegexNode& node) {
  Part part;
  if (node.kind == RegexNode::Kind::capture) {
    part = {.kind = Part::Kind::capture, .capture_number = node.capture_number};
    part.fragment = part.children.emplace_back(add_node(node.children[0])).fragment;
  } else if (node.kind == RegexNode::Kind::repetition) {
    part = add_repetition(node);
  } else if (node.kind == RegexNode::Kind::alternation) {
    part = {.kind = Part::Kind::alternation, .fragment = {add_state(), add_state()}};
    for (const RegexNode& child : node.children) {
      const Fragment branch = part.children.emplace_back(add_node(child)).fragment;
      add_edge(part.fragment.entry, branch.entry);
      add_edge(branch.exit, part.fragment.exit);
    }
  } else if (node.kind != RegexNode::Kind::sequence) {
    part.fragment = {add_state(), add_state()};
    add_label(node, part.fragment);
  } else if (node.children.empty()) {
    part.fragment.entry = part.fragment.exit = add_state();
  } else {
    part = add_sequence(node);
  }
  if (!node.traits.has_captures) {
    part = {.fragment = part.fragment};
  }
  part.prefers_shortest = node.traits.preference == MatchPreference::shortest;
  return part;
}

// Adjacent atoms without captures and without conflicting preferences form one part.
RegexAutomaton::Part RegexAutomaton::add_sequence(const RegexNode& node) {
  Part sequence{.kind = Part::Kind::sequence};
  std::optional<RegexTraits> run_traits;
  for (const RegexNode& child : node.children) {
    Part part = add_node(child);
    if (!sequence.children.empty()) {
      add_edge(sequence.children.back().fragment.exit, part.fragment.entry);
    }
    const RegexTraits traits = combine_traits(run_traits.value_or(RegexTraits()), child.traits);
    const bool is_separate = traits.has_captures || traits.has_mixed_preferences;
    if (run_traits && !is_separate) {
      sequence.children.back().fragment.exit = part.fragment.exit;
      sequence.children.back().prefers_shortest = traits.preference == MatchPreference::shortest;
    } else {
      sequence.children.push_back(std::move(part));
    }
    run_traits = is_separate ? std::nullopt : std::optional(traits);
  }
  sequence.fragment = {sequence.children.front().fragment.entry,
                       sequence.children.back().fragment.exit};
  return sequence;
}

RegexAutomaton::Part RegexAutomaton::add_repetition(const RegexNode& node) {
  const RegexNode& atom = node.children[0];
  if (node.min_count == 0 || !node.traits.has_captures) {
    return add_copies(atom, node.min_count, node.max_count);
  }
  // Only the last repetition captures, and the earlier ones together take their preferred length.
  const bool is_unbounded = node.max_count == unbounded_repetition;
  const Fragment prefix =
      add_copies(atom, node.min_count - 1, is_unbounded ? node.max_count : node.max_count - 1)
          .fragment;
  Part sequence{.kind = Part::Kind::sequence};
  sequence.children.push_back(
      {.fragment = prefix,
       .prefers_shortest = node.traits.preference == MatchPreference::shortest});
  const Fragment last = sequence.children.emplace_back(add_node(atom)).fragment;
  add_edge(prefix.exit, last.entry);
  sequence.fragment = {prefix.entry, last.exit};
  return sequence;
}

RegexAutomaton::Part RegexAutomaton::add_copies(const RegexNode& atom, int min_count,
                                                int max_count) {
  Part iteration{.kind = Part::Kind::iteration, .fragment = {add_state(), add_state()}};
  const bool is_unbounded = max_count == unbounded_repetition;
  const int copy_count = is_unbounded ? std::max(min_count, 1) : max_count;
  StateIndex previous = iteration.fragment.entry;
  for (int index = 0; index < copy_count; ++index) {
    Part copy = add_node(atom);
    const StateIndex continuation = iteration.continuations.emplace_back(add_state());
    add_edge(previous, copy.fragment.entry);
    // With captures, the rest runs backward from the exit to a continuation. An edge past that
    // state would let the run leave the fragment.
    if (index >= min_count) {
      add_edge(previous, atom.traits.has_captures ? continuation : iteration.fragment.exit);
    }
    previous = continuation;
    add_edge(copy.fragment.exit, previous);
    if (is_unbounded && index == copy_count - 1) {
      add_edge(previous, copy.fragment.entry);
      iteration.continuations.back() = iteration.fragment.entry;
    }
    if (index == 0) {
      iteration.children.push_back(std::move(copy));
    }
  }
  add_edge(previous, iteration.fragment.exit);
  return iteration;
}

RegexSimulator::RegexSimulator(const RegexAutomaton& automaton, std::string_view text,
                               absl::FunctionRef<void()> check_interrupts)
    : automaton_(automaton),
      text_(text),
      check_interrupts_(check_interrupts),
      visit_steps_(automaton.states_.size()) {}

bool RegexSimulator::test_constraint(RegexConstraint constraint, std::size_t offset) const {
  const bool follows_word = offset > 0 && is_word_byte(text_[offset - 1]);
  const bool precedes_word = offset < text_.size() && is_word_byte(text_[offset]);
  switch (constraint) {
    case RegexConstraint::text_start:
      return offset == 0;
    case RegexConstraint::text_end:
      return offset == text_.size();
    case RegexConstraint::line_start:
      return offset == 0 || text_[offset - 1] == '\n';
    case RegexConstraint::line_end:
      return offset == text_.size() || text_[offset] == '\n';
    case RegexConstraint::word_start:
      return !follows_word && precedes_word;
    case RegexConstraint::word_end:
      return follows_word && !precedes_word;
    case RegexConstraint::word_boundary:
      return follows_word != precedes_word;
    default:
      return follows_word == precedes_word;
  }
}

template <bool is_backward>
void RegexSimulator::follow_empty_edges(StateIndex final_state, std::size_t offset) {
  while (!pending_states_.empty()) {
    const StateIndex state = pending_states_.back();
    pending_states_.pop_back();
    ++unchecked_work_;
    if (std::exchange(visit_steps_[state], step_) == step_ || state == final_state) {
      continue;
    }
    for (const RegexAutomaton::Edge& edge : automaton_.states_[state].edges[is_backward]) {
      if (edge.label_index == RegexAutomaton::no_label) {
        pending_states_.push_back(edge.target);
      } else if (const auto& label = automaton_.labels_[edge.label_index];
                 !label.constraint && !label.lookaround) {
        character_edges_.push_back(edge);
      } else if (label.constraint ? test_constraint(*label.constraint, offset)
                                  : test_lookaround(*label.lookaround, offset)) {
        pending_states_.push_back(edge.target);
      }
    }
  }
}

template <bool is_backward>
std::size_t RegexSimulator::consume_next_character(std::size_t offset, auto visit_edge) {
  if (unchecked_work_ > interrupt_check_work) {
    unchecked_work_ = 0;
    check_interrupts_();
  }
  std::size_t character_offset = is_backward ? offset - 1 : offset;
  while (is_continuation_byte(text_[character_offset])) {
    --character_offset;
  }
  const std::size_t size = get_character_size(text_[character_offset]);
  const char32_t code_point = size == 1 ? static_cast<char32_t>(text_[character_offset])
                                        : decode_code_point(text_.substr(character_offset, size));
  for (std::size_t index = 0; index < character_edges_.size(); ++index) {
    const RegexAutomaton::Label& label = automaton_.labels_[character_edges_[index].label_index];
    const auto range = size == 1 ? label.ranges.end()
                                 : std::ranges::lower_bound(label.ranges, code_point, {},
                                                            &CodePointRanges::value_type::second);
    if (size == 1 ? label.ascii_members[code_point]
                  : range != label.ranges.end() && range->first <= code_point) {
      visit_edge(index);
    }
  }
  return is_backward ? character_offset : offset + size;
}

template <bool is_backward>
void RegexSimulator::run_fragment(Fragment fragment, std::size_t start, std::size_t limit,
                                  auto visit_offset) {
  const StateIndex final_state = is_backward ? fragment.entry : fragment.exit;
  pending_states_.assign(1, is_backward ? fragment.exit : fragment.entry);
  for (std::size_t offset = start; !pending_states_.empty();) {
    ++step_;
    character_edges_.resize(0);
    follow_empty_edges<is_backward>(final_state, offset);
    if ((visit_steps_[final_state] == step_ && !visit_offset(offset)) || offset == limit) {
      return;
    }
    offset = consume_next_character<is_backward>(offset, [&](std::size_t index) {
      pending_states_.push_back(character_edges_[index].target);
    });
  }
}

std::optional<std::size_t> RegexSimulator::find_match_start(std::size_t offset) {
  const Fragment fragment = automaton_.root_.fragment;
  // Each state with the start of its match, in ascending order. The earliest to reach a state keeps
  // it.
  std::vector<std::pair<StateIndex, std::size_t>> candidates;
  std::vector<std::size_t> edge_starts;
  std::optional<std::size_t> match_start;
  while (offset < text_.size() && is_continuation_byte(text_[offset])) {
    ++offset;
  }
  while (offset <= text_.size() && (!match_start || !candidates.empty())) {
    if (!match_start) {
      candidates.emplace_back(fragment.entry, offset);
    }
    ++step_;
    character_edges_.resize(0);
    edge_starts.clear();
    for (const auto& [state, start] : candidates) {
      pending_states_.assign(1, state);
      follow_empty_edges<false>(fragment.exit, offset);
      edge_starts.resize(character_edges_.size(), start);
      if (visit_steps_[fragment.exit] == step_) {
        match_start = start;
        break;
      }
    }
    if (offset == text_.size()) {
      break;
    }
    candidates.clear();
    offset = consume_next_character<false>(offset, [&](std::size_t index) {
      if (edge_starts[index] < match_start.value_or(SIZE_MAX)) {
        candidates.emplace_back(character_edges_[index].target, edge_starts[index]);
      }
    });
  }
  return match_start;
}

bool RegexSimulator::test_lookaround(const RegexAutomaton::Lookaround& lookaround,
                                     std::size_t offset) {
  if (nested_simulator_ == nullptr) {
    nested_simulator_ = std::make_unique<RegexSimulator>(automaton_, text_, check_interrupts_);
  }
  bool is_match = false;
  const auto record_match = [&is_match](std::size_t) {
    is_match = true;
    return false;
  };
  if (lookaround.looks_behind) {
    nested_simulator_->run_fragment<true>(lookaround.fragment, offset, 0, record_match);
  } else {
    nested_simulator_->run_fragment<false>(lookaround.fragment, offset, text_.size(), record_match);
  }
  return is_match != lookaround.is_negated;
}

std::optional<std::size_t> RegexSimulator::find_match_end(std::size_t begin) {
  std::optional<std::size_t> end;
  run_fragment<false>(automaton_.root_.fragment, begin, text_.size(), [&](std::size_t offset) {
    end = offset;
    return !automaton_.root_.prefers_shortest;
  });
  return end;
}

void RegexSimulator::find_captures(std::size_t begin, std::size_t end,
                                   std::span<std::string_view> groups) {
  groups_ = groups;
  divide_part(automaton_.root_, begin, end);
}

bool RegexSimulator::matches_range(Fragment fragment, std::size_t begin, std::size_t end) {
  bool is_match = false;
  run_fragment<false>(fragment, begin, end, [&](std::size_t offset) {
    is_match = offset == end;
    return true;
  });
  return is_match;
}

RegexSimulator::OffsetSet RegexSimulator::find_match_starts(Fragment fragment, std::size_t begin,
                                                            std::size_t end) {
  OffsetSet starts(end - begin + 1);
  run_fragment<true>(fragment, end, begin, [&](std::size_t offset) {
    starts[end - offset] = true;
    return true;
  });
  return starts;
}

std::size_t RegexSimulator::choose_split(const Part& part, std::size_t begin,
                                         std::size_t min_offset, std::size_t end,
                                         const OffsetSet& rest_starts) {
  std::size_t split = end;
  run_fragment<false>(part.fragment, begin, end, [&](std::size_t offset) {
    if (offset < min_offset || !rest_starts[end - offset]) {
      return true;
    }
    split = offset;
    return !part.prefers_shortest;
  });
  return split;
}

void RegexSimulator::divide_part(const Part& part, std::size_t begin, std::size_t end) {
  switch (part.kind) {
    case Part::Kind::capture:
      groups_[part.capture_number] = text_.substr(begin, end - begin);
      return divide_part(part.children[0], begin, end);
    case Part::Kind::sequence:
      return divide_sequence(part, begin, end);
    case Part::Kind::iteration:
      return divide_iteration(part, begin, end);
    default:
      // The first branch that matches the whole range wins. An opaque part has no children.
      for (const Part& branch : part.children) {
        if (&branch == &part.children.back() || matches_range(branch.fragment, begin, end)) {
          return divide_part(branch, begin, end);
        }
      }
  }
}

// From left to right, each part takes its preferred length among those that let the rest match.
void RegexSimulator::divide_sequence(const Part& part, std::size_t begin, std::size_t end) {
  std::size_t needed_count = part.children.size();
  while (needed_count > 0 && part.children[needed_count - 1].kind == Part::Kind::opaque) {
    --needed_count;
  }
  for (std::size_t index = 0; index < needed_count; ++index) {
    const Part& child = part.children[index];
    std::size_t split = end;
    if (index + 1 < part.children.size()) {
      // A part that can end at only one offset needs no test of the rest.
      std::size_t end_count = 0;
      run_fragment<false>(child.fragment, begin, end, [&](std::size_t offset) {
        split = offset;
        return ++end_count < 2;
      });
      if (end_count > 1) {
        const Fragment rest{part.children[index + 1].fragment.entry, part.fragment.exit};
        split = choose_split(child, begin, begin, end, find_match_starts(rest, begin, end));
      }
    }
    divide_part(child, begin, split);
    begin = split;
  }
}

// Repetitions are not empty, except that a greedy atom matches an empty range once if it can. Each
// takes the atom's preferred length, and the last one captures.
void RegexSimulator::divide_iteration(const Part& part, std::size_t begin, std::size_t end) {
  const Part& atom = part.children[0];
  if (begin == end && (atom.prefers_shortest || !matches_range(atom.fragment, begin, end))) {
    return;
  }
  OffsetSet rest_starts;
  for (std::size_t index = 0; begin < end; ++index) {
    if (index < part.continuations.size()) {
      rest_starts = find_match_starts({part.continuations[index], part.fragment.exit}, begin, end);
    }
    const std::size_t split = choose_split(atom, begin, begin + 1, end, rest_starts);
    if (split == end) {
      break;
    }
    begin = split;
  }
  divide_part(atom, begin, end);
}

}  // namespace quorate::sql
