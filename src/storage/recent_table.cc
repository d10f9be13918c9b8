// Readers use optimistic lock coupling: a node's version is odd while the writer changes it, and a
// reader that sees the version change starts again. Nothing is ever freed or removed, so a reader
// that races with the writer still follows only valid offsets.

#include "storage/recent_table.h"

#include <algorithm>
#include <array>
#include <cstddef>
#include <thread>
#include <type_traits>

#include "common/assert.h"
#include "common/prefetch.h"
#include "storage/expiry_history.h"
#include "storage/nonblocking_scope.h"

namespace quorate {
namespace {

constexpr std::size_t offset_unit = 8;
constexpr std::uint32_t node_capacity = 24;
constexpr std::uint32_t nodes_per_chunk = 64;
// The cache misses of this many insertions overlap.
constexpr std::size_t insert_group_size = 16;
constexpr std::size_t inline_key_size = 15;
// Six keys per word for rows of 170 bytes, which lets 1 in 40 absent keys pass.
constexpr std::size_t table_bytes_per_filter_word = 1024;

// An acquiring load and a releasing store, which also order a node's fields against its version.
template <typename T>
class Shared {
 public:
  [[nodiscard]] T load() const { return value_.load(std::memory_order_acquire); }
  void store(T value) { value_.store(value, std::memory_order_release); }

 private:
  std::atomic<T> value_;
};

}  // namespace

// One version of a row. The key and the value follow it.
struct RecentTable::Entry {
  SequenceNumber sequence_number;
  WallTime expiry;
  Offset previous_version;
  std::uint32_t value_size;
  std::uint16_t key_size;
  bool is_removal;

  [[nodiscard]] const char* get_bytes() const { return reinterpret_cast<const char*>(this + 1); }
  [[nodiscard]] std::string_view get_key() const { return {get_bytes(), key_size}; }
  [[nodiscard]] StoredRow get_row() const {
    return {get_key(),
            {get_bytes() + key_size, value_size},
            is_removal ? RowVersion{} : RowVersion{sequence_number, expiry}};
  }
};

// A key and its order-preserving abbreviation: 15 zero-padded bytes, then min(size, 16).
struct RecentTable::SearchKey {
  SearchKey() = default;
  explicit SearchKey(std::string_view full_key) : key(full_key) {
    std::array<unsigned char, inline_key_size + 1> bytes{};
    std::copy_n(key.data(), std::min(key.size(), inline_key_size), bytes.data());
    bytes.back() = static_cast<unsigned char>(std::min(key.size(), bytes.size()));
    const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(bytes);
    high = __builtin_bswap64(words[0]);
    low = __builtin_bswap64(words[1]);
  }

  std::string_view key;
  std::uint64_t high = 0;
  std::uint64_t low = 0;
};

struct alignas(cache_line_size) RecentTable::Node {
  Shared<std::uint32_t> version;
  Shared<std::uint32_t> slot_count;
  Shared<Offset> next_leaf;
  // Zero for a leaf. Constant.
  std::uint32_t height;
  std::array<Shared<std::uint64_t>, node_capacity> highs;
  std::array<Shared<std::uint64_t>, node_capacity> lows;
  // In a leaf, each key's newest version.
  std::array<Shared<Offset>, node_capacity> entries;

  void toggle_lock() { version.store(version.load() + 1); }
  [[nodiscard]] std::uint32_t wait_for_version() const {
    for (;; std::this_thread::yield()) {
      if (const std::uint32_t current = version.load(); current % 2 == 0) [[likely]] {
        return current;
      }
    }
  }
  void copy_slot(std::uint32_t index, const Node& source, std::uint32_t source_index) {
    entries[index].store(source.entries[source_index].load());
    highs[index].store(source.highs[source_index].load());
    lows[index].store(source.lows[source_index].load());
  }
};

// A slot holds its child's least key, which is the empty key along the left edge of the tree.
struct RecentTable::InnerNode : Node {
  std::array<Shared<Offset>, node_capacity> children;
};

// Valid only if the leaf's version is unchanged after the caller has read what it needs.
struct RecentTable::LeafPosition {
  const Node* leaf;
  std::uint32_t version;
  std::uint32_t index;
};

template <typename T>
T& RecentTable::resolve(Offset offset) const {
  const std::size_t byte_offset = std::size_t{offset} * offset_unit;
  T& object = *reinterpret_cast<T*>(region_.get_data() + byte_offset);
  // Offset zero names no object, but is that of a word of the filter.
  if (region_.is_spilled() && (offset != 0 || std::is_integral_v<T>)) [[unlikely]] {
    // The caller may cast a Node to an InnerNode.
    require_intact_bytes(byte_offset, std::is_same_v<T, Node> ? sizeof(InnerNode) : sizeof(T));
    if constexpr (std::is_same_v<T, Entry>) {
      require_intact_bytes(byte_offset, sizeof(Entry) + object.key_size + object.value_size);
    }
  }
  return object;
}

// As for the SIGBUS of an unreadable page, the process ends. No restart needs the file.
void RecentTable::require_intact_bytes(std::size_t byte_offset, std::size_t size) const {
  QUORATE_ASSERT(region_.is_file_intact(byte_offset, size),
                 "the temporary file of an old snapshot is damaged at byte_offset={}", byte_offset);
}

// Copies one leaf's entries at a time. Later insertions into it are outside the interval.
class RecentTable::Iterator final : public RowIterator {
 public:
  Iterator(const RecentTable& table, KeyRange range, ScanDirection direction, Interval interval)
      : table_(table),
        interval_(interval),
        is_forward_(direction == ScanDirection::forward),
        limit_(is_forward_ ? range.end : range.begin) {
    if (range.begin < range.end) {
      seek(is_forward_ ? range.begin : range.end);
    }
  }

  const StoredRow* read_next() override {
    is_paused_ = false;
    for (int skipped_count = 0; index_ < entry_count_ || load_next_leaf(); ++skipped_count) {
      if (skipped_count == NonblockingScope::max_skipped_row_count &&
          NonblockingScope::is_active()) {
        is_paused_ = true;
        break;
      }
      if (index_ + prefetch_distance < entry_count_) {
        prefetch_entry(index_ + prefetch_distance);
      }
      const Offset newest = entries_[index_++];
      if (is_key_less(table_.resolve<Entry>(newest).get_key(), limit_) != is_forward_) {
        index_ = entry_count_ = next_leaf_ = 0;
        return nullptr;
      }
      if (const Entry* entry = table_.find_version(newest, interval_)) {
        row_ = entry->get_row();
        return &row_;
      }
    }
    return nullptr;
  }
  [[nodiscard]] absl::Status get_status() const override {
    return is_paused_ ? NonblockingScope::make_error() : absl::OkStatus();
  }

 private:
  static constexpr std::uint32_t prefetch_distance = 6;

  void prefetch_entry(std::uint32_t index) const {
    prefetch_bytes(&table_.resolve<Entry>(entries_[index]), 4 * cache_line_size);
  }

  void seek(std::string_view key) {
    const SearchKey search_key(key);
    while (!copy_leaf(table_.find_leaf(search_key, false))) {
    }
  }

  bool copy_leaf(LeafPosition position) {
    const Node& leaf = *position.leaf;
    index_ = entry_count_ = 0;
    if (is_forward_) {
      for (std::uint32_t slot = position.index, end = leaf.slot_count.load(); slot < end; ++slot) {
        entries_[entry_count_++] = leaf.entries[slot].load();
      }
      next_leaf_ = leaf.next_leaf.load();
    } else {
      for (std::uint32_t slot = position.index; slot > 0; --slot) {
        entries_[entry_count_++] = leaf.entries[slot - 1].load();
      }
    }
    return leaf.version.load() == position.version;
  }

  bool load_next_leaf() {
    if (is_forward_ && next_leaf_ != 0) {
      const Node& leaf = table_.resolve<Node>(next_leaf_);
      while (!copy_leaf({&leaf, leaf.wait_for_version(), 0})) {
      }
      prefetch_bytes(&table_.resolve<Node>(next_leaf_), sizeof(Node));
    } else if (!is_forward_ && entry_count_ > 0) {
      seek(table_.resolve<Entry>(entries_[entry_count_ - 1]).get_key());
    }
    for (std::uint32_t index = index_; index < std::min(prefetch_distance, entry_count_); ++index) {
      prefetch_entry(index);
    }
    return index_ < entry_count_;
  }

  const RecentTable& table_;
  Interval interval_;
  bool is_forward_;
  std::string limit_;
  std::array<Offset, node_capacity> entries_{};
  std::uint32_t entry_count_ = 0;
  std::uint32_t index_ = 0;
  Offset next_leaf_ = 0;
  bool is_paused_ = false;
  StoredRow row_;
};

std::size_t RecentTable::get_max_growth(std::size_t mutation_byte_count) {
  // The shortest mutation has 4 bytes, and costs an entry and its share of half-full nodes. The
  // constant covers unused chunks and one split at every height.
  // The cap keeps offsets in range; the largest transaction really takes less than 4 GiB.
  return std::min(24 * mutation_byte_count, std::size_t{30} << 30U) +
         3 * nodes_per_chunk * sizeof(InnerNode);
}

RecentTable::RecentTable(std::size_t reserved_size, std::size_t expected_size)
    : filter_word_count_(expected_size / table_bytes_per_filter_word + 1),
      region_(filter_word_count_ * sizeof(std::uint64_t) + reserved_size + get_max_growth(0),
              /*uses_huge_pages=*/true) {
  QUORATE_ASSERT(region_.get_size() / offset_unit <= std::numeric_limits<Offset>::max(),
                 "reserved_size={} exceeds the range of offsets", reserved_size);
  clear();
}

void RecentTable::clear() {
  used_size_ = filter_word_count_ * sizeof(std::uint64_t);
  std::fill_n(region_.get_data(), used_size_, 0);
  published_used_size_ = 0;
  leaf_chunk_ = inner_chunk_ = {};
  root_.store(allocate_node(0));
}

bool RecentTable::has_room_for(std::size_t mutation_byte_count) const {
  return used_size_ + get_max_growth(mutation_byte_count) <= region_.get_size();
}

std::uint64_t& RecentTable::get_filter_word(KeyHash hash) const {
  return resolve<std::uint64_t>(static_cast<Offset>(hash.get_index(filter_word_count_)));
}

RecentTable::Offset RecentTable::allocate(std::size_t size, std::size_t alignment) {
  const std::size_t begin = (used_size_ + alignment - 1) & ~(alignment - 1);
  used_size_ = begin + size;
  QUORATE_ASSERT(used_size_ <= region_.get_size(), "used_size={} exceeds reserved_size={}",
                 used_size_, region_.get_size());
  return static_cast<Offset>(begin / offset_unit);
}

RecentTable::Offset RecentTable::allocate_node(std::uint32_t height) {
  // Nodes are kept together, apart from the entries, so that a search touches few pages.
  const std::size_t size = height == 0 ? sizeof(Node) : sizeof(InnerNode);
  NodeChunk& chunk = height == 0 ? leaf_chunk_ : inner_chunk_;
  if (chunk.free_node_count == 0) {
    chunk = {allocate(nodes_per_chunk * size, alignof(Node)), nodes_per_chunk};
  }
  --chunk.free_node_count;
  const Offset offset = std::exchange(chunk.next_node, chunk.next_node + size / offset_unit);
  void* address = &resolve<char>(offset);
  Node* node = height == 0 ? new (address) Node{} : new (address) InnerNode{};
  node->height = height;
  return offset;
}

RecentTable::Offset RecentTable::append_entry(const Mutation& mutation,
                                              SequenceNumber sequence_number) {
  const Offset offset =
      allocate(sizeof(Entry) + mutation.key.size() + mutation.value.size(), offset_unit);
  auto* entry = new (&resolve<char>(offset))
      Entry{.sequence_number = sequence_number,
            .expiry = mutation.expiry,
            .value_size = static_cast<std::uint32_t>(mutation.value.size()),
            .key_size = static_cast<std::uint16_t>(mutation.key.size()),
            .is_removal = mutation.kind == MutationKind::remove};
  std::ranges::copy(mutation.value,
                    std::ranges::copy(mutation.key, reinterpret_cast<char*>(entry + 1)).out);
  return offset;
}

int RecentTable::compare_slot(const Node& node, std::uint32_t index, const SearchKey& key) const {
  if (const std::uint64_t high = node.highs[index].load(); high != key.high) {
    return high < key.high ? -1 : 1;
  }
  if (const std::uint64_t low = node.lows[index].load(); low != key.low) {
    return low < key.low ? -1 : 1;
  }
  return key.key.size() <= inline_key_size
             ? 0
             : resolve<Entry>(node.entries[index].load()).get_key().compare(key.key);
}

std::uint32_t RecentTable::count_slots_before(const Node& node, const SearchKey& key,
                                              bool includes_equal) const {
  const std::uint32_t slot_count = node.slot_count.load();
  // The first word usually decides, so search it alone, without branches.
  std::uint32_t begin = 0;
  for (std::uint32_t size = slot_count; size > 0; size /= 2) {
    begin += static_cast<std::uint32_t>(node.highs[begin + size / 2].load() < key.high) *
             (size - size / 2);
  }
  if (begin == slot_count || node.highs[begin].load() != key.high) {
    return begin;
  }
  for (std::uint32_t end = slot_count, middle = begin; begin < end; middle = (begin + end) / 2) {
    if (compare_slot(node, middle, key) < static_cast<int>(includes_equal)) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  return begin;
}

// The leaf holds the last key before `key`, or equal to it if includes_equal, when there is one.
RecentTable::LeafPosition RecentTable::find_leaf(const SearchKey& key, bool includes_equal) const {
  while (true) {
    const Offset root = root_.load(std::memory_order_acquire);
    const Node* node = &resolve<Node>(root);
    std::uint32_t version = node->wait_for_version();
    for (bool is_valid = root == root_.load(std::memory_order_acquire); is_valid;) {
      const std::uint32_t index = count_slots_before(*node, key, includes_equal);
      if (node->height == 0) {
        return {node, version, index};
      }
      const Node* child = &resolve<Node>(
          static_cast<const InnerNode*>(node)->children[std::max(index, 1U) - 1].load());
      prefetch_bytes(child, node->height == 1 ? sizeof(Node) : sizeof(InnerNode));
      const std::uint32_t child_version = child->wait_for_version();
      is_valid = node->version.load() == version;
      node = child;
      version = child_version;
    }
  }
}

const RecentTable::Entry* RecentTable::find_version(Offset newest, Interval interval) const {
  for (Offset offset = newest; offset != 0;) {
    const Entry& entry = resolve<Entry>(offset);
    if (entry.sequence_number <= interval.through) {
      return entry.sequence_number > interval.after ? &entry : nullptr;
    }
    offset = entry.previous_version;
  }
  return nullptr;
}

std::optional<StoredRow> RecentTable::find(std::string_view key, KeyHash hash,
                                           Interval interval) const {
  if (!hash.passes_filter(std::atomic_ref(get_filter_word(hash)).load(std::memory_order_relaxed))) {
    return std::nullopt;
  }
  const SearchKey search_key(key);
  while (true) {
    const auto [leaf, version, index] = find_leaf(search_key, true);
    const Offset newest = index > 0 && compare_slot(*leaf, index - 1, search_key) == 0
                              ? leaf->entries[index - 1].load()
                              : 0;
    if (leaf->version.load() == version) {
      prefetch_bytes(&resolve<Entry>(newest), 4 * cache_line_size);
      const Entry* entry = find_version(newest, interval);
      return entry != nullptr ? std::optional(entry->get_row()) : std::nullopt;
    }
  }
}

std::unique_ptr<RowIterator> RecentTable::scan(KeyRange range, ScanDirection direction,
                                               Interval interval) const {
  return std::make_unique<Iterator>(*this, range, direction, interval);
}

// Assumes that siblings are equally large. A race with the writer only makes it less accurate.
double RecentTable::estimate_fraction_before(std::string_view key) const {
  const SearchKey search_key(key);
  double fraction = 0;
  double slot_share = 1;
  for (const Node* node = &resolve<Node>(root_.load(std::memory_order_acquire));;) {
    slot_share /= std::max(node->slot_count.load(), 1U);
    const std::uint32_t index = count_slots_before(*node, search_key, false);
    if (node->height == 0) {
      return fraction + slot_share * index;
    }
    const std::uint32_t child_index = std::max(index, 1U) - 1;
    fraction += slot_share * child_index;
    node = &resolve<Node>(static_cast<const InnerNode*>(node)->children[child_index].load());
  }
}

std::uint64_t RecentTable::estimate_size(KeyRange range) const {
  const double fraction =
      estimate_fraction_before(range.end) - estimate_fraction_before(range.begin);
  return static_cast<std::uint64_t>(std::max(fraction, 0.0) *
                                    static_cast<double>(published_used_size_.load()));
}

InsertSummary RecentTable::insert(std::span<const CommittedMutations> commits,
                                  WallTime pause_time) {
  ExpiryTimeRecorder recorder(pause_time);
  InsertSummary summary;
  std::array<Offset, insert_group_size> group{};
  std::size_t group_size = 0;
  for (const auto& [sequence_number, mutations, expiry_clock] : commits) {
    for (Mutation mutation : MutationReader(mutations)) {
      if (mutation.key.starts_with(catalog_key_prefix)) {
        summary.last_catalog_change = sequence_number;
      } else if (mutation.key.starts_with(expiry_history_prefix)) [[unlikely]] {
        summary.last_expiry_change = sequence_number;
        recorder.append_expiry_time(mutation, expiry_clock);
      }
      if (mutation.kind == MutationKind::discard_range) {
        summary.discarded_ranges.push_back(
            {std::string(mutation.key), std::string(mutation.value), sequence_number});
        continue;
      }
      group[group_size++] = append_entry(mutation, sequence_number);
      if (group_size == group.size()) {
        insert_group(group);
        group_size = 0;
      }
    }
  }
  insert_group({group.data(), group_size});
  published_used_size_.store(used_size_, std::memory_order_relaxed);
  return summary;
}

// Descends with all keys one height at a time, so that their cache misses overlap.
void RecentTable::insert_group(std::span<const Offset> entries) {
  std::array<SearchKey, insert_group_size> keys;
  std::array<KeyHash, insert_group_size> hashes;
  std::array<Node*, insert_group_size> nodes{};
  Node& root = resolve<Node>(root_.load(std::memory_order_relaxed));
  for (std::size_t index = 0; index < entries.size(); ++index) {
    keys[index] = SearchKey(resolve<Entry>(entries[index]).get_key());
    hashes[index] = KeyHash(keys[index].key);
    __builtin_prefetch(&get_filter_word(hashes[index]), 1);
    nodes[index] = &root;
  }
  for (std::uint32_t height = root.height; height > 0; --height) {
    for (std::size_t index = 0; index < entries.size(); ++index) {
      const auto& parent = static_cast<const InnerNode&>(*nodes[index]);
      nodes[index] =
          &resolve<Node>(parent.children[count_slots_before(parent, keys[index], true) - 1].load());
      prefetch_bytes(nodes[index], height == 1 ? sizeof(Node) : sizeof(InnerNode));
    }
  }
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const std::atomic_ref word(get_filter_word(hashes[index]));
    word.store(word.load(std::memory_order_relaxed) | hashes[index].get_filter_mask(),
               std::memory_order_relaxed);
    Node* leaf = nodes[index];
    if (leaf == nullptr || leaf->slot_count.load() == node_capacity) {
      // The split may move the range of later keys to another leaf.
      std::ranges::replace(nodes, leaf, nullptr);
      leaf = &find_leaf_with_room(keys[index]);
    }
    link_entry(*leaf, keys[index], entries[index]);
  }
}

// Splits full nodes on the way down, so that a parent always has room.
RecentTable::Node& RecentTable::find_leaf_with_room(const SearchKey& key) {
  if (resolve<Node>(root_.load(std::memory_order_relaxed)).slot_count.load() == node_capacity) {
    grow_root();
  }
  Node* node = &resolve<Node>(root_.load(std::memory_order_relaxed));
  while (node->height > 0) {
    auto& parent = static_cast<InnerNode&>(*node);
    const std::uint32_t child_index = count_slots_before(parent, key, true) - 1;
    Node& child = resolve<Node>(parent.children[child_index].load());
    if (child.slot_count.load() == node_capacity) {
      split_child(parent, child_index);
    } else {
      node = &child;
    }
  }
  return *node;
}

void RecentTable::link_entry(Node& leaf, const SearchKey& key, Offset entry) {
  const std::uint32_t index = count_slots_before(leaf, key, true);
  if (index > 0 && compare_slot(leaf, index - 1, key) == 0) {
    resolve<Entry>(entry).previous_version = leaf.entries[index - 1].load();
    leaf.entries[index - 1].store(entry);
    return;
  }
  const std::uint32_t slot_count = leaf.slot_count.load();
  leaf.toggle_lock();
  for (std::uint32_t slot = slot_count; slot > index; --slot) {
    leaf.copy_slot(slot, leaf, slot - 1);
  }
  leaf.entries[index].store(entry);
  leaf.highs[index].store(key.high);
  leaf.lows[index].store(key.low);
  leaf.slot_count.store(slot_count + 1);
  leaf.toggle_lock();
}

void RecentTable::split_child(InnerNode& parent, std::uint32_t child_index) {
  constexpr std::uint32_t half = node_capacity / 2;
  Node& left = resolve<Node>(parent.children[child_index].load());
  const Offset right_offset = allocate_node(left.height);
  Node& right = resolve<Node>(right_offset);
  for (std::uint32_t slot = 0; slot < half; ++slot) {
    right.copy_slot(slot, left, half + slot);
    if (left.height > 0) {
      static_cast<InnerNode&>(right).children[slot].store(
          static_cast<InnerNode&>(left).children[half + slot].load());
    }
  }
  right.slot_count.store(half);
  right.next_leaf.store(left.next_leaf.load());

  const std::uint32_t parent_slot_count = parent.slot_count.load();
  parent.toggle_lock();
  left.toggle_lock();
  left.slot_count.store(half);
  left.next_leaf.store(right_offset);
  for (std::uint32_t slot = parent_slot_count; slot > child_index + 1; --slot) {
    parent.copy_slot(slot, parent, slot - 1);
    parent.children[slot].store(parent.children[slot - 1].load());
  }
  parent.copy_slot(child_index + 1, right, 0);
  parent.children[child_index + 1].store(right_offset);
  parent.slot_count.store(parent_slot_count + 1);
  left.toggle_lock();
  parent.toggle_lock();
}

// The old root becomes the only child, and is split like any other.
void RecentTable::grow_root() {
  const Offset old_root = root_.load(std::memory_order_relaxed);
  const Offset new_root = allocate_node(resolve<Node>(old_root).height + 1);
  auto& root = resolve<InnerNode>(new_root);
  root.children[0].store(old_root);
  root.slot_count.store(1);
  root_.store(new_root, std::memory_order_release);
}

}  // namespace quorate
