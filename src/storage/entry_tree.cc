#include "storage/entry_tree.h"

#include <absl/base/optimization.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <optional>
#include <string_view>
#include <thread>
#include <utility>

#include "base/bytes.h"

namespace twinleaf::storage {
namespace {

constexpr size_t kPrefixWordCount = 3;
constexpr size_t kMaxVarint32Size = 5;

// A field that the writer changes while readers read it. Release stores and acquire loads order it
// with the tree's version, and are plain moves on x86-64.
template <typename T>
class Shared {
 public:
  T get() const { return value_.load(std::memory_order_acquire); }
  void set(T value) { value_.store(value, std::memory_order_release); }

 private:
  std::atomic<T> value_{};
};

}  // namespace

InternalKey::InternalKey(const char* entry) {
  ByteReader reader({entry, kMaxVarint32Size});
  const size_t size = reader.ReadVarint() - sizeof(sequence);
  user_key = {reader.remaining().data(), size};
  std::memcpy(&sequence, user_key.data() + size, sizeof(sequence));
}

// A search key. Its prefix is the start of the user key, padded with zeros, as big-endian words.
struct EntryTree::Key {
  explicit Key(const InternalKey& key) : internal_key(key) {
    internal_key.user_key.copy(reinterpret_cast<char*>(prefix.data()), sizeof(prefix));
    for (uint64_t& word : prefix) word = __builtin_bswap64(word);
  }

  InternalKey internal_key;
  std::array<uint64_t, kPrefixWordCount> prefix{};
};

// Most comparisons end within the prefix, so they do not touch the entry's cache line.
struct EntryTree::Slot {
  bool IsBefore(const Key& key) const {
    for (size_t i = 0; i < kPrefixWordCount; ++i) {
      if (const uint64_t word = prefix[i].get(); word != key.prefix[i]) return word < key.prefix[i];
    }
    return InternalKey(entry.get()).IsBefore(key.internal_key);
  }

  bool IsEqual(const Key& key) const {
    for (size_t i = 0; i < kPrefixWordCount; ++i) {
      if (prefix[i].get() != key.prefix[i]) return false;
    }
    return InternalKey(entry.get()) == key.internal_key;
  }

  void CopyFrom(const Slot& other) {
    for (size_t i = 0; i < kPrefixWordCount; ++i) prefix[i].set(other.prefix[i].get());
    entry.set(other.entry.get());
  }

  std::array<Shared<uint64_t>, kPrefixWordCount> prefix;
  Shared<const char*> entry;
};

// Every slot and child below any count that the node has had holds a valid pointer, so a reader
// that overlaps an insert can get a wrong result but cannot fault.
struct EntryTree::Node {
  // Returns the index of the first slot from `first` on that is not before `key`.
  size_t FindLowerBound(const Key& key, size_t first) const {
    const auto* bytes = reinterpret_cast<const char*>(this);
    for (size_t offset = 0; offset < sizeof(Node); offset += ABSL_CACHELINE_SIZE) {
      __builtin_prefetch(bytes + offset);
    }
    size_t end = count.get();
    while (first < end) {
      const size_t middle = (first + end) / 2;
      slots[middle].IsBefore(key) ? first = middle + 1 : end = middle;
    }
    return first;
  }

  bool HasKeyAt(size_t index, const Key& key) const {
    return index < count.get() && slots[index].IsEqual(key);
  }

  // Shifts the slots from `index` on. The caller fills the slot and then raises the count.
  Slot& OpenSlot(size_t index) {
    for (size_t i = count.get(); i > index; --i) slots[i].CopyFrom(slots[i - 1]);
    return slots[index];
  }

  bool is_full() const { return count.get() == kNodeCapacity; }

  uint32_t height = 0;  // Zero for a leaf.
  Shared<uint32_t> count;
  Shared<Node*> next_leaf;
  std::array<Slot, kNodeCapacity> slots;
};

// Slot `i` is the first entry below child `i`. Slot 0 is never compared.
struct EntryTree::InnerNode : Node {
  // Returns the child that holds the last entry before `key`, or else the first child.
  size_t FindChild(const Key& key) const { return FindLowerBound(key, 1) - 1; }

  std::array<Shared<Node*>, kNodeCapacity> children;
};

EntryTree::EntryTree(absl::AnyInvocable<char*(size_t)> allocate)
    : allocate_(std::move(allocate)), root_(CreateNode<Node>(0)) {}

template <typename NodeType>
NodeType* EntryTree::CreateNode(uint32_t height) {
  size_t size = sizeof(NodeType) + alignof(NodeType);
  void* memory = allocate_(size);
  auto* node = new (std::align(alignof(NodeType), sizeof(NodeType), memory, size)) NodeType();
  node->height = height;
  return node;
}

void EntryTree::Insert(const char* entry) {
  const Key key{InternalKey(entry)};
  const uint64_t version = version_.load(std::memory_order_relaxed);
  version_.store(version + 1, std::memory_order_relaxed);

  Node* node = root_.load(std::memory_order_relaxed);
  if (node->is_full()) {
    auto* root = CreateNode<InnerNode>(node->height + 1);
    root->slots[0].CopyFrom(node->slots[0]);
    root->children[0].set(node);
    root->count.set(1);
    root_.store(root, std::memory_order_release);
    node = root;
  }
  while (node->height > 0) {
    auto& parent = static_cast<InnerNode&>(*node);
    size_t index = parent.FindChild(key);
    if (parent.HasKeyAt(index + 1, key)) ++index;
    if (parent.children[index].get()->is_full()) {
      SplitChild(parent, index);
      if (parent.slots[index + 1].IsBefore(key) || parent.HasKeyAt(index + 1, key)) ++index;
    }
    node = parent.children[index].get();
  }
  if (const size_t index = node->FindLowerBound(key, 0); node->HasKeyAt(index, key)) {
    node->slots[index].entry.set(entry);
  } else {
    Slot& slot = node->OpenSlot(index);
    for (size_t i = 0; i < kPrefixWordCount; ++i) slot.prefix[i].set(key.prefix[i]);
    slot.entry.set(entry);
    node->count.set(node->count.get() + 1);
  }

  version_.store(version + 2, std::memory_order_release);
}

void EntryTree::SplitChild(InnerNode& parent, size_t index) {
  constexpr size_t kHalf = kNodeCapacity / 2;
  Node& left = *parent.children[index].get();
  Node* right = left.height == 0 ? CreateNode<Node>(0) : CreateNode<InnerNode>(left.height);
  for (size_t i = 0; i < kHalf; ++i) {
    right->slots[i].CopyFrom(left.slots[kHalf + i]);
    if (left.height == 0) continue;
    static_cast<InnerNode*>(right)->children[i].set(
        static_cast<InnerNode&>(left).children[kHalf + i].get());
  }
  right->count.set(kHalf);
  right->next_leaf.set(left.next_leaf.get());
  left.next_leaf.set(right);
  left.count.set(kHalf);

  parent.OpenSlot(index + 1).CopyFrom(right->slots[0]);
  for (size_t i = parent.count.get(); i > index + 1; --i) {
    parent.children[i].set(parent.children[i - 1].get());
  }
  parent.children[index + 1].set(right);
  parent.count.set(parent.count.get() + 1);
}

template <typename Function>
void EntryTree::ReadConsistently(Function read) const {
  constexpr int kAttemptsPerYield = 256;
  for (int attempt = 1;; ++attempt) {
    if (const uint64_t version = version_.load(std::memory_order_acquire); version % 2 == 0) {
      read();
      if (version_.load(std::memory_order_acquire) == version) return;
    }
    if (attempt % kAttemptsPerYield == 0) std::this_thread::yield();
  }
}

void EntryTree::Iterator::Seek(const InternalKey& target) {
  LoadLeafBefore(&target);
  if (!is_valid()) LoadLeaf(next_leaf_);
}

void EntryTree::Iterator::SeekBefore(const InternalKey& target) { MoveBefore(&target); }

void EntryTree::Iterator::SeekToLast() { MoveBefore(nullptr); }

void EntryTree::Iterator::MoveBefore(const InternalKey* target) {
  LoadLeafBefore(target);
  index_ = index_ > 0 ? index_ - 1 : entry_count_;
}

void EntryTree::Iterator::Next() {
  if (++index_ == entry_count_) LoadLeaf(next_leaf_);
}

void EntryTree::Iterator::Previous() {
  if (index_ > 0) {
    --index_;
  } else {
    SeekBefore(InternalKey(entry()));
  }
}

// Loads the leaf with the last entry before `target`, and moves to the position after that entry.
void EntryTree::Iterator::LoadLeafBefore(const InternalKey* target) {
  const std::optional<Key> key = target != nullptr ? std::optional(Key(*target)) : std::nullopt;
  tree_->ReadConsistently([&] {
    const Node* node = tree_->root_.load(std::memory_order_acquire);
    while (node->height > 0) {
      const auto& parent = static_cast<const InnerNode&>(*node);
      node = parent.children[key ? parent.FindChild(*key) : parent.count.get() - 1].get();
    }
    index_ = key ? node->FindLowerBound(*key, 0) : node->count.get();
    CopyEntries(node);
  });
}

void EntryTree::Iterator::LoadLeaf(const Node* leaf) {
  index_ = entry_count_ = 0;
  if (leaf == nullptr) return;
  tree_->ReadConsistently([&] { CopyEntries(leaf); });
  // A reader that crosses into a leaf is scanning, and entries lie in the order of their arrival.
  for (size_t i = 0; i < entry_count_; ++i) __builtin_prefetch(entries_[i]);
}

void EntryTree::Iterator::CopyEntries(const Node* leaf) {
  entry_count_ = leaf->count.get();
  for (size_t i = 0; i < entry_count_; ++i) entries_[i] = leaf->slots[i].entry.get();
  next_leaf_ = leaf->next_leaf.get();
}

}  // namespace twinleaf::storage
