// Lends Rust a column family's SuperVersion: its memtables, and the list of tables that goes with them. RocksDB's public
// interface can neither search the memtables alone nor tell which tables they precede, so this file uses its internal
// headers. They are those of the sources that are linked in, and build.rs compiles them with the same definitions.

#include "db/column_family.h"
#include "db/db_impl/db_impl.h"
#include "db/lookup_key.h"
#include "db/memtable.h"
#include "db/merge_context.h"
#include "db/version_set.h"
#include "memory/arena.h"
#include "util/hash.h"

using namespace rocksdb;

// RocksDB defines this in db/c.cc, and not in a header.
struct rocksdb_column_family_handle_t {
  ColumnFamilyHandle* rep;
  bool immortal;
};

// These must match super_version.rs.
struct LianaBytes {
  const char* data;
  size_t length;
};

struct LianaTable {
  uint64_t level, number, smallest_sequence;
  LianaBytes smallest, largest;
};

enum class LianaMemtables : uint8_t { kDoNotHaveKey, kHaveValue, kHaveDeletion, kFailed };

struct LianaRows {
  Arena arena;
  ScopedArenaPtr<InternalIterator> iterator;
};

namespace {

const ReadOptions& DefaultOptions() {
  static const ReadOptions& options = *new ReadOptions;
  return options;
}

ColumnFamilyHandleImpl* Handle(rocksdb_column_family_handle_t* family) {
  return static_cast<ColumnFamilyHandleImpl*>(family->rep);
}

LianaBytes Lend(Slice bytes) { return {bytes.data(), bytes.size()}; }

}  // namespace

extern "C" {

SuperVersion* liana_version_acquire(rocksdb_column_family_handle_t* family, uint64_t* number) {
  SuperVersion* version = Handle(family)->cfd()->GetReferencedSuperVersion(Handle(family)->db());
  *number = version->current->GetVersionNumber();
  return version;
}

void liana_version_release(rocksdb_column_family_handle_t* family, SuperVersion* version) {
  Handle(family)->db()->CleanupSuperVersion(version);
}

void liana_version_tables(SuperVersion* version, void* context, void (*visit)(void*, const LianaTable*)) {
  const VersionStorageInfo* storage = version->current->storage_info();
  for (int level = 0; level < storage->num_levels(); level++) {
    for (const FileMetaData* file : storage->LevelFiles(level)) {
      LianaTable table{static_cast<uint64_t>(level), file->fd.GetNumber(), file->fd.smallest_seqno,
                       Lend(file->smallest.user_key()), Lend(file->largest.user_key())};
      visit(context, &table);
    }
  }
}

// The filter is private, and RocksDB prefetches it only within its own MultiGet.
void liana_version_prefetch(SuperVersion* version, LianaBytes key) {
  if (const auto& filter = static_cast<MemTable*>(version->mem)->bloom_filter_) {
    filter->Prefetch(BloomHash(Slice(key.data, key.length)));
  }
}

LianaMemtables liana_version_search_memtables(SuperVersion* version, LianaBytes key, uint64_t sequence, void* context,
                                              void (*take)(void*, LianaBytes)) {
  const ReadOptions& options = DefaultOptions();
  LookupKey lookup(Slice(key.data, key.length), sequence);
  std::string value;
  Status status;
  MergeContext merges;
  SequenceNumber tombstone = 0;
  if (!version->mem->Get(lookup, &value, nullptr, nullptr, &status, &merges, &tombstone, options, false) &&
      !version->imm->Get(lookup, &value, nullptr, nullptr, &status, &merges, &tombstone, options)) {
    if (!status.ok()) return LianaMemtables::kFailed;
    // A range tombstone in a memtable is newer than every row of a table.
    return tombstone > 0 ? LianaMemtables::kHaveDeletion : LianaMemtables::kDoNotHaveKey;
  }
  if (status.IsNotFound()) return LianaMemtables::kHaveDeletion;
  if (!status.ok()) return LianaMemtables::kFailed;
  take(context, Lend(value));
  return LianaMemtables::kHaveValue;
}

size_t liana_version_memtables(SuperVersion* version) { return 1 + version->imm->memlist_.size(); }

// The memtables are numbered from the newest. Returns null if a range tombstone of this one overlaps the range.
LianaRows* liana_rows_open(SuperVersion* version, size_t number, LianaBytes start, LianaBytes end, uint64_t sequence) {
  ReadOnlyMemTable* memtable = number == 0 ? version->mem : *std::next(version->imm->memlist_.begin(), number - 1);
  Slice first(start.data, start.length);
  if (std::unique_ptr<FragmentedRangeTombstoneIterator> tombstones{
          memtable->NewRangeTombstoneIterator(DefaultOptions(), sequence, number > 0)}) {
    tombstones->Seek(first);
    if (tombstones->Valid() && tombstones->start_key().compare(Slice(end.data, end.length)) < 0) return nullptr;
  }
  auto* rows = new LianaRows;
  rows->iterator.reset(memtable->NewIterator(DefaultOptions(), nullptr, &rows->arena, nullptr, false));
  rows->iterator->Seek(LookupKey(first, sequence).internal_key());
  return rows;
}

bool liana_rows_take(LianaRows* rows, LianaBytes* key, LianaBytes* value) {
  if (!rows->iterator->Valid()) return false;
  *key = Lend(rows->iterator->key());
  *value = Lend(rows->iterator->value());
  rows->iterator->Next();
  return true;
}

void liana_rows_close(LianaRows* rows) { delete rows; }

uint64_t liana_filter_hash(LianaBytes key) { return GetSliceHash64(Slice(key.data, key.length)); }
}
