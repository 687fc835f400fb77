#ifndef TWINLEAF_STORAGE_ROCKSDB_ENTRY_TREE_H_
#define TWINLEAF_STORAGE_ROCKSDB_ENTRY_TREE_H_

#include <absl/functional/any_invocable.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

namespace twinleaf::storage {

// An insert-only B+tree of RocksDB memtable entries, for one writer and any number of readers. An
// entry starts with the length-prefixed internal key: the user key and 8 bytes of sequence number
// and type. Entries ascend by user key and then descend by sequence number.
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
    void Seek(const char* target);
    // Moves to the last entry before `target`, or to the last of all if `target` is null.
    void SeekBefore(const char* target);
    void SeekToFirst();
    void Next();
    void Previous();

   private:
    void LoadLeafBefore(const char* target);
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

  // `entry` must differ from all others and outlive the tree.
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
  Node* const first_leaf_;
  std::atomic<Node*> root_;
  // Odd during an insert.
  std::atomic<uint64_t> version_ = 0;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROCKSDB_ENTRY_TREE_H_
