#ifndef TWINLEAF_STORAGE_ENTRY_TREE_H_
#define TWINLEAF_STORAGE_ENTRY_TREE_H_

#include <absl/functional/any_invocable.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace twinleaf::storage {

// Orders the entries of an EntryTree: by ascending user key, and then by descending sequence.
struct InternalKey {
  InternalKey(std::string_view key, uint64_t key_sequence)
      : user_key(key), sequence(key_sequence) {}
  // An entry starts with the total size of these two as a varint, the key, and 8 bytes of sequence.
  explicit InternalKey(const char* entry);

  bool operator==(const InternalKey&) const = default;
  bool IsBefore(const InternalKey& other) const {
    const int order = user_key.compare(other.user_key);
    return order != 0 ? order < 0 : sequence > other.sequence;
  }

  std::string_view user_key;
  uint64_t sequence = 0;
};

// An insert-only B+tree of the entries of a memtable, for one writer and any number of readers.
//
// Readers take no lock, so a descheduled scan thread cannot hold up the writer. Nodes are never
// freed, and a reader repeats a step if the tree's version has changed meanwhile.
class EntryTree {
 private:
  struct Node;

 public:
  static constexpr size_t kNodeCapacity = 32;

  // Returns every entry that was inserted before its creation, and perhaps later ones.
  class Iterator {
   public:
    explicit Iterator(const EntryTree* tree) : tree_(tree) {}

    bool is_valid() const { return index_ < entry_count_; }
    const char* entry() const { return entries_[index_]; }

    // Moves to the first entry at or after `target`.
    void Seek(const InternalKey& target);
    // Moves to the last entry before `target`.
    void SeekBefore(const InternalKey& target);
    void SeekToLast();
    void Next();
    void Previous();

   private:
    // A null `target` stands for the end of the tree.
    void LoadLeafBefore(const InternalKey* target);
    void MoveBefore(const InternalKey* target);
    void LoadLeaf(const Node* leaf);
    void CopyEntries(const Node* leaf);

    const EntryTree* tree_;
    // A consistent copy of one leaf.
    std::array<const char*, kNodeCapacity> entries_;
    const Node* next_leaf_ = nullptr;
    size_t entry_count_ = 0;
    size_t index_ = 0;
  };

  // `allocate` returns memory of the given size, with any alignment, that outlives the tree.
  explicit EntryTree(absl::AnyInvocable<char*(size_t)> allocate);

  // `entry` must outlive the tree. It replaces one with the same InternalKey.
  void Insert(const char* entry);

 private:
  struct Key;
  struct Slot;
  struct InnerNode;

  template <typename NodeType>
  NodeType* CreateNode(uint32_t height);
  // Moves the upper half of the full child `index` of `parent` into a new child.
  void SplitChild(InnerNode& parent, size_t index);

  // Calls `read` until it has run without a concurrent insert.
  template <typename Function>
  void ReadConsistently(Function read) const;

  absl::AnyInvocable<char*(size_t)> allocate_;
  std::atomic<Node*> root_;
  // Odd during an insert.
  std::atomic<uint64_t> version_ = 0;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ENTRY_TREE_H_
