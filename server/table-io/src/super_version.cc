// Lends Rust a column family's SuperVersion: its memtables, and the list of tables that goes with them. RocksDB's public
// interface can neither search the memtables alone nor tell which tables they precede, so this file uses its internal
// headers. They are those of the sources that are linked in, and build.rs compiles them with the same definitions.

#include "db/column_family.h"
#include "db/db_impl/db_impl.h"
#include "db/lookup_key.h"
#include "db/memtable.h"
#include "db/merge_context.h"
#include "db/version_set.h"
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

namespace {

ColumnFamilyHandleImpl* Handle(rocksdb_column_family_handle_t* family) {
  return static_cast<ColumnFamilyHandleImpl*>(family->rep);
}

LianaBytes Lend(Slice bytes) { return {bytes.data(), bytes.size()}; }

}  // namespace

extern "C" {

SuperVersion* liana_version_acquire(rocksdb_column_family_handle_t* family, uint64_t* number) {
  SuperVersion* version = Handle(family)->db()->GetAndRefSuperVersion(Handle(family)->cfd());
  *number = version->current->GetVersionNumber();
  return version;
}

void liana_version_release(rocksdb_column_family_handle_t* family, SuperVersion* version) {
  Handle(family)->db()->ReturnAndCleanupSuperVersion(Handle(family)->cfd(), version);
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
  static const ReadOptions& options = *new ReadOptions;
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

uint64_t liana_filter_hash(LianaBytes key) { return GetSliceHash64(Slice(key.data, key.length)); }
}
