#include "transaction/workspace/write_index.h"

#include <algorithm>

namespace quorate {
namespace {

// A run is merged once the newer ones together are this many times its size.
constexpr std::size_t merge_size_ratio = 3;

// Marks the node of a forgotten key, which no run has. Erasing it would invalidate readers.
constexpr BufferedWrite forgotten_write;

bool precedes(std::string_view first, std::string_view second, bool is_forward) {
  return is_forward ? is_key_less(first, second) : is_key_less(second, first);
}

}  // namespace

WriteIndex::TreeKey::TreeKey(std::string_view key) : head(load_key_head(key)), bytes(key) {}

WriteIndex::Reader::Reader(const WriteIndex& index, std::string_view bound, ScanDirection direction,
                           std::size_t first_run_index)
    : index_(&index), is_forward_(direction == ScanDirection::forward) {
  move_to_node(bound.empty() ? index.tree_->begin() : index.tree_->lower_bound(TreeKey(bound)));
  if (!is_forward_) {
    advance_in_tree();
  }
  for (std::size_t run_index = index.runs_.size(); run_index > first_run_index; --run_index) {
    const WriteRun& run = *index.runs_[run_index - 1];
    run_positions_.push_back({&run, run.find_lower_bound(bound) - (is_forward_ ? 0 : 1)});
  }
}

void WriteIndex::Reader::move_to_node(Tree::const_iterator node) {
  node_ = node;
  tree_size_ = index_->tree_->size();
  node_key_ = node != index_->tree_->end() ? node->first.bytes : std::string_view();
}

void WriteIndex::Reader::advance_in_tree() {
  const Tree& tree = *index_->tree_;
  if (!is_forward_) {
    move_to_node(node_ == tree.begin() ? tree.end() : std::prev(node_));
    return;
  }
  move_to_node(std::next(node_));
  // Keys and writes lie in the order in which they were made, so each may miss the cache.
  if (--nodes_until_prefetch_ == 0) {
    for (auto node = node_; node != tree.end() && nodes_until_prefetch_ < prefetch_group_size;
         ++node, ++nodes_until_prefetch_) {
      __builtin_prefetch(node->first.bytes.data());
      __builtin_prefetch(node->second);
    }
  }
}

std::optional<WriteIndexEntry> WriteIndex::Reader::read_any_entry() {
  std::optional<WriteIndexEntry> next;
  if (!node_key_.empty()) {
    if (tree_size_ != index_->tree_->size()) {
      move_to_node(index_->tree_->find(TreeKey(node_key_)));
    }
    while (!node_key_.empty() && node_->second == &forgotten_write) {
      advance_in_tree();
    }
  }
  if (!node_key_.empty()) {
    next = {node_key_, node_->second};
  }
  const auto run_entry = run_positions_.empty() ? std::nullopt : peek_run_entry();
  if (run_entry && (!next || !precedes(next->key, run_entry->key, is_forward_))) {
    run_positions_[leading_run_index_].index += is_forward_ ? 1 : -1;
    if (!next || next->key != run_entry->key) {
      return index_->skip_undone_writes(*run_entry);
    }
  }
  if (!next) {
    return std::nullopt;
  }
  advance_in_tree();
  return index_->skip_undone_writes(*next);
}

std::optional<RowSegment> WriteIndex::Reader::read_slice(std::size_t max_size) {
  const std::optional<WriteIndexEntry> entry =
      run_positions_.empty() || index_->omitted_keys_ != nullptr ? std::nullopt : peek_run_entry();
  if (!entry || index_->skip_undone_writes(*entry).latest_write != entry->latest_write) {
    return std::nullopt;
  }
  RunPosition& position = run_positions_[leading_run_index_];
  const std::string_view runs_end = other_runs_key_;
  std::optional<RowSegment> slice = position.run->get_slice(
      position.index, node_key_.empty() ? runs_end : std::min(node_key_, runs_end), max_size);
  position.index += slice ? slice->get_count() : 0;
  return slice;
}

std::optional<WriteIndexEntry> WriteIndex::Reader::peek_run_entry() {
  const auto peek_entry = [](const RunPosition& position) {
    return position.index < position.run->get_entry_count()
               ? std::optional(position.run->get_entry(position.index))
               : std::nullopt;
  };
  if (!other_runs_key_.empty()) {
    if (const auto entry = peek_entry(run_positions_[leading_run_index_]);
        entry && precedes(entry->key, other_runs_key_, is_forward_)) {
      return entry;
    }
  }
  // Of equal keys, the newest is found first.
  std::optional<WriteIndexEntry> next;
  other_runs_key_ = is_forward_ ? key_space_end : std::string_view();
  for (std::size_t run_index = 0; run_index < run_positions_.size(); ++run_index) {
    RunPosition& position = run_positions_[run_index];
    std::optional<WriteIndexEntry> entry = peek_entry(position);
    if (entry && next && entry->key == next->key) {
      // A newer entry hides it, whether or not that is the next one.
      position.index += is_forward_ ? 1 : -1;
      entry = peek_entry(position);
    }
    if (entry && (!next || precedes(entry->key, next->key, is_forward_))) {
      std::swap(entry, next);
      leading_run_index_ = run_index;
    }
    if (entry && precedes(entry->key, other_runs_key_, is_forward_)) {
      other_runs_key_ = entry->key;
    }
  }
  return next;
}

WriteIndex::WriteIndex(const WriteArena& write_arena) : write_arena_(write_arena) {
  create_tree();
}

void WriteIndex::create_tree() {
  WriteArena& arena = arena_.emplace();
  tree_ = new (arena.allocate(sizeof(Tree))) Tree(&arena);
  last_node_ = tree_->end();
}

WriteIndex::Tree::iterator WriteIndex::seek_key(std::string_view key) const {
  const TreeKey tree_key(key);
  const bool is_unchanged =
      (last_node_ == tree_->end() || !(last_node_->first < tree_key)) &&
      (last_node_ == tree_->begin() || std::prev(last_node_)->first < tree_key);
  if (!is_unchanged) {
    last_node_ = tree_->lower_bound(tree_key);
  }
  return last_node_;
}

// The tree has its own copy of the key, so that a comparison never reads a spilled page.
void WriteIndex::insert_node(Tree::iterator successor, std::string_view key,
                             const BufferedWrite* write) {
  last_node_ = std::next(tree_->insert(successor, {TreeKey(arena_->copy_bytes(key)), write}));
}

void WriteIndex::undo_write(const BufferedWrite& write, bool forgets_key) {
  if (write.position >= spilled_write_count_) {
    tree_->at(TreeKey(write.mutation.key)) =
        forgets_key ? &forgotten_write : write.previous_version;
    return;
  }
  while (!undone_ranges_.empty() && undone_ranges_.back().begin >= write.position) {
    undone_ranges_.pop_back();
  }
  undone_ranges_.push_back({write.position, spilled_write_count_});
}

WriteIndexEntry WriteIndex::skip_undone_writes(WriteIndexEntry entry) const {
  entry.arena = &write_arena_;
  while (entry.latest_write != nullptr && !undone_ranges_.empty()) {
    const std::uint32_t position = entry.get_write().position;
    const auto range = std::ranges::upper_bound(undone_ranges_, position, {}, &PositionRange::end);
    if (range == undone_ranges_.end() || position < range->begin) {
      break;
    }
    entry = {.key = entry.key,
             .latest_write = entry.get_write().previous_version,
             .arena = &write_arena_};
  }
  return entry;
}

std::optional<WriteIndexEntry> WriteIndex::read_node(const Tree::value_type& node) const {
  if (node.second == &forgotten_write) {
    return std::nullopt;
  }
  return skip_undone_writes({node.first.bytes, node.second});
}

std::optional<WriteIndexEntry> WriteIndex::find_in_runs(std::string_view key) const {
  if (runs_.empty()) [[likely]] {
    return std::nullopt;
  }
  const KeyHash hash(key);
  for (std::size_t run_index = runs_.size(); run_index > 0; --run_index) {
    if (const auto entry = runs_[run_index - 1]->find_entry(key, hash)) {
      return skip_undone_writes(*entry);
    }
  }
  return std::nullopt;
}

std::optional<WriteIndexEntry> WriteIndex::find_entry(std::string_view key) const {
  const auto node = seek_key(key);
  std::optional<WriteIndexEntry> entry =
      node != tree_->end() && node->first.bytes == key ? read_node(*node) : find_in_runs(key);
  if (is_hidden(entry)) {
    entry.reset();
  }
  return entry;
}

bool WriteIndex::contains_key_in(KeyRange range) const {
  const auto node = tree_->lower_bound(TreeKey(range.begin));
  return (node != tree_->end() && node->first.bytes < range.end) ||
         std::ranges::any_of(runs_, [&](const auto& run) {
           const std::size_t index = run->find_lower_bound(range.begin);
           return index < run->get_entry_count() && run->get_entry(index).key < range.end;
         });
}

std::size_t WriteIndex::estimate_key_count() const {
  std::size_t key_count = tree_->size();
  for (const auto& run : runs_) {
    key_count += run->get_entry_count();
  }
  return key_count;
}

void WriteIndex::spill_tree(const std::filesystem::path& directory, std::uint32_t write_count) {
  std::size_t first_merged_index = runs_.size();
  std::size_t newer_entry_count = tree_->size();
  for (std::size_t run_index = runs_.size(); run_index > unmergeable_run_count_; --run_index) {
    const std::size_t entry_count = runs_[run_index - 1]->get_entry_count();
    if (merge_size_ratio * entry_count <= newer_entry_count) {
      first_merged_index = run_index - 1;
    }
    newer_entry_count += entry_count;
  }
  Reader reader(*this, {}, ScanDirection::forward, first_merged_index);
  auto run = std::make_unique<const SortedRun>([&] { return reader.read_any_entry(); }, directory);
  // The new run's checksums would vouch for whatever the old ones returned.
  verify_files(first_merged_index);
  runs_.resize(first_merged_index + 1);
  runs_.back() = std::move(run);
  create_tree();
  spilled_write_count_ = write_count;
  ++spill_count_;
}

void WriteIndex::verify_files(std::size_t first_run_index) const {
  for (std::size_t run_index = first_run_index; run_index < runs_.size(); ++run_index) {
    runs_[run_index]->verify_files();
  }
}

void WriteIndex::add_run(std::unique_ptr<const WriteRun> run, std::uint32_t write_count) {
  runs_.push_back(std::move(run));
  unmergeable_run_count_ = runs_.size();
  spilled_write_count_ = write_count;
}

}  // namespace quorate
