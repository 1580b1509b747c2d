// Compacts one level at a time, which RocksDB's C interface cannot. linux/levels.rs explains why.

#include <chrono>
#include <thread>

#include "db/column_family.h"
#include "db/db_impl/db_impl.h"

using namespace rocksdb;

// RocksDB defines this in db/c.cc, and not in a header.
struct rocksdb_column_family_handle_t {
  ColumnFamilyHandle* rep;
  bool immortal;
};

extern "C" bool liana_compact_level(rocksdb_column_family_handle_t* family, int level, const char* first,
                                    size_t first_length, const char* last, size_t last_length,
                                    uint64_t last_old_table) {
  auto* handle = static_cast<ColumnFamilyHandleImpl*>(family->rep);
  const bool is_last = level == handle->cfd()->NumberLevels() - 1;
  const int output = level == 0 ? ColumnFamilyData::kCompactToBaseLevel : is_last ? level : level + 1;
  const Slice begin(first, first_length), end(last, last_length);
  CompactRangeOptions options;
  options.bottommost_level_compaction = BottommostLevelCompaction::kForceOptimized;
  // Level 0 is compacted whole, since its tables may have been merged with others since the range was chosen.
  return handle->db()
      ->RunManualCompaction(handle->cfd(), level, output, options, level == 0 ? nullptr : &begin,
                            level == 0 ? nullptr : &end, /*exclusive=*/false, /*disallow_trivial_move=*/is_last,
                            /*max_file_num_to_ignore=*/is_last ? last_old_table + 1 : UINT64_MAX, /*trim_ts=*/"")
      .ok();
}

static Status CompactOldestTables(ColumnFamilyHandleImpl* handle, uint64_t max_bytes) {
  ColumnFamilyMetaData levels;
  handle->db()->GetColumnFamilyMetaData(handle, &levels);
  const auto& newest_first = levels.levels[0].files;
  std::vector<std::string> names;
  uint64_t bytes = 0;
  for (auto table = newest_first.rbegin(); table != newest_first.rend(); ++table) {
    if ((bytes += table->size) > max_bytes && !names.empty()) break;
    names.push_back(table->name);
  }
  if (names.empty()) return Status::OK();
  CompactionOptions options;
  options.output_file_size_limit = handle->db()->GetOptions(handle).target_file_size_base;
  return handle->db()->CompactFiles(options, handle, names, /*output_level=*/1);
}

extern "C" bool liana_compact_oldest_tables(rocksdb_column_family_handle_t* family, uint64_t max_bytes) {
  for (;;) {
    const Status status = CompactOldestTables(static_cast<ColumnFamilyHandleImpl*>(family->rep), max_bytes);
    // This means that another compaction has one of the tables.
    if (!status.IsAborted()) return status.ok();
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}
