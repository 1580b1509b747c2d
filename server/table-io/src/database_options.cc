// Leads from a column family to its database, whose options the Rust bindings cannot change once it is open.

#include "db/column_family.h"
#include "db/db_impl/db_impl.h"
#include "rocksdb/convenience.h"

using namespace rocksdb;

// RocksDB defines this in db/c.cc, and not in a header.
struct rocksdb_column_family_handle_t {
  ColumnFamilyHandle* rep;
  bool immortal;
};

extern "C" bool liana_set_database_options(rocksdb_column_family_handle_t* family, const char* text, size_t length) {
  std::unordered_map<std::string, std::string> options;
  return StringToMap(std::string(text, length), &options).ok() &&
         static_cast<ColumnFamilyHandleImpl*>(family->rep)->db()->SetDBOptions(options).ok();
}
