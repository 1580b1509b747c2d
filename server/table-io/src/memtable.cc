// Gives RocksDB a memtable whose index is in Rust. linux/memtable/mod.rs explains why.

#include "db/memtable.h"
#include "memory/arena.h"
#include "rocksdb/memtablerep.h"
#include "rocksdb/utilities/object_registry.h"

using namespace rocksdb;

// These must match linux/memtable/ffi.rs. A null entry stands for either end of the index.
struct LianaIndex;
extern "C" {
LianaIndex* liana_index_new();
void liana_index_free(LianaIndex* index);
void liana_index_insert(const LianaIndex* index, const char* entry);
size_t liana_index_bytes(const LianaIndex* index);
const char* liana_index_next(const LianaIndex* index, const char* entry, bool inclusive);
size_t liana_index_following(const LianaIndex* index, const char* entry, const char** found, size_t most);
const char* liana_index_previous(const LianaIndex* index, const char* entry, bool inclusive);
}

namespace {

constexpr const char* kName = "LianaBTrees";
constexpr size_t kCacheLine = 64, kPrefetchDistance = 4096;

class BTreesIterator : public MemTableRep::Iterator {
 public:
  explicit BTreesIterator(const LianaIndex* index) : index_(index) {}

  bool Valid() const override { return entry_ != nullptr; }
  const char* key() const override { return entry_; }
  void Prev() override { JumpTo(liana_index_previous(index_, entry_, false)); }
  void SeekToFirst() override { JumpTo(liana_index_next(index_, nullptr, false)); }
  void SeekToLast() override { JumpTo(liana_index_previous(index_, nullptr, false)); }

  // This skips what is inserted among the entries that it has read ahead. Any such write is newer than the iterator.
  void Next() override {
    if (taken_ == count_) {
      count_ = liana_index_following(index_, entry_, ahead_, std::min(2 * count_ + 2, std::size(ahead_)));
      taken_ = 0;
      for (size_t at = 0; at < count_; at++) __builtin_prefetch(ahead_[at]);
    }
    entry_ = taken_ < count_ ? ahead_[taken_++] : nullptr;
  }

  void Seek(const Slice& key, const char* encoded) override {
    JumpTo(liana_index_next(index_, encoded ? encoded : EncodeKey(&target_, key), true));
  }

  void SeekForPrev(const Slice& key, const char* encoded) override {
    JumpTo(liana_index_previous(index_, encoded ? encoded : EncodeKey(&target_, key), true));
  }

 private:
  void JumpTo(const char* entry) {
    entry_ = entry;
    taken_ = count_ = 0;
  }

  const LianaIndex* index_;
  const char* entry_ = nullptr;
  const char* ahead_[32];
  size_t taken_ = 0, count_ = 0;
  std::string target_;
};

class BTrees : public MemTableRep {
 public:
  explicit BTrees(Allocator* allocator) : MemTableRep(allocator) {}
  ~BTrees() override { liana_index_free(index_); }

  // The arena hands out cold memory from the top down, which the processor does not foresee.
  KeyHandle Allocate(size_t length, char** buffer) override {
    KeyHandle entry = MemTableRep::Allocate(length, buffer);
    uintptr_t ahead = reinterpret_cast<uintptr_t>(*buffer) - kPrefetchDistance;
    for (size_t at = 0; at < std::min(length, kPrefetchDistance); at += kCacheLine) {
      __builtin_prefetch(reinterpret_cast<const void*>(ahead + at), 1);
    }
    return entry;
  }

  void Insert(KeyHandle entry) override { liana_index_insert(index_, static_cast<const char*>(entry)); }
  void InsertConcurrently(KeyHandle entry) override { Insert(entry); }
  size_t ApproximateMemoryUsage() override { return liana_index_bytes(index_); }

  bool Contains(const char* key) const override {
    return liana_index_next(index_, key, true) != liana_index_next(index_, key, false);
  }

  void Get(const LookupKey& key, void* context, bool (*wants_more)(void*, const char*)) override {
    const char* entry = liana_index_next(index_, key.memtable_key().data(), true);
    while (entry && wants_more(context, entry)) entry = liana_index_next(index_, entry, false);
  }

  Iterator* GetIterator(Arena* arena) override {
    if (!arena) return new BTreesIterator(index_);
    return new (arena->AllocateAligned(sizeof(BTreesIterator))) BTreesIterator(index_);
  }

 private:
  LianaIndex* const index_ = liana_index_new();
};

class BTreesFactory : public MemTableRepFactory {
 public:
  const char* Name() const override { return kName; }
  bool IsInsertConcurrentlySupported() const override { return true; }

  using MemTableRepFactory::CreateMemTableRep;
  MemTableRep* CreateMemTableRep(const MemTableRep::KeyComparator&, Allocator* allocator, const SliceTransform*,
                                 Logger*) override {
    return new BTrees(allocator);
  }
};

}  // namespace

// Lets the option `memtable` name the factory.
extern "C" void liana_register_memtable() {
  ObjectLibrary::Default()->AddFactory<MemTableRepFactory>(
      kName, [](const std::string&, std::unique_ptr<MemTableRepFactory>* owner, std::string*) {
        *owner = std::make_unique<BTreesFactory>();
        return owner->get();
      });
}
