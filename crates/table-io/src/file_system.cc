// A RocksDB FileSystem that hands every read of a table file to Rust, and pads the write-ahead log. RocksDB's C
// interface has no way to do either.

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "rocksdb/env.h"
#include "rocksdb/file_system.h"

using namespace rocksdb;

// These are defined in ffi.rs. A negative result is an errno.
extern "C" {
int liana_table_open(const char* path, const void** table, uint64_t* size);
int64_t liana_table_read(const void* table, uint64_t offset, char* buffer, size_t length);
void liana_table_close(const void* table);
}

namespace {

class Table : public FSRandomAccessFile {
 public:
  Table(std::string path, const void* table, uint64_t size) : path_(std::move(path)), table_(table), size_(size) {}
  ~Table() override { liana_table_close(table_); }

  IOStatus Read(uint64_t offset, size_t length, const IOOptions&, Slice* result, char* scratch,
                IODebugContext*) const override {
    int64_t read = liana_table_read(table_, offset, scratch, length);
    *result = Slice(scratch, read < 0 ? 0 : read);
    if (read >= 0) return IOStatus::OK();
    if (read == -EINPROGRESS) return IOStatus::Busy();
    // The words are those of RocksDB's own file system, because the engine finds the table's name in them.
    return IOStatus::IOError(
        "While pread offset " + std::to_string(offset) + " len " + std::to_string(length) + ": " + path_,
        strerror(-read));
  }

  IOStatus GetFileSize(uint64_t* size) override {
    *size = size_;
    return IOStatus::OK();
  }

 private:
  std::string path_;
  const void* table_;
  uint64_t size_;
};

// A sync of a file that has grown must also write the file's new length, which takes a second trip to the disk. So after
// a small write, the log is extended with zeros to the end of its present block, and the next few dozen small writes
// leave its length alone. That allocates space, and writes nothing. RocksDB trims the file when it closes it.
class PaddedLog : public FSWritableFileOwnerWrapper {
 public:
  PaddedLog(std::unique_ptr<FSWritableFile> log, int descriptor)
      : FSWritableFileOwnerWrapper(std::move(log)), descriptor_(descriptor) {}
  ~PaddedLog() override { close(descriptor_); }

  IOStatus Append(const Slice& data, const IOOptions& options, IODebugContext* debug) override {
    IOStatus status = target()->Append(data, options, debug);
    if (!status.ok()) return status;
    written_ += data.size();
    if (data.size() <= kSmallWrite && written_ > padded_) {
      padded_ = (written_ + kBlock - 1) / kBlock * kBlock;
      // If this fails, the log grows with each write, which is only slower.
      if (padded_ > written_) fallocate(descriptor_, 0, written_, padded_ - written_);
    }
    return status;
  }

  IOStatus Append(const Slice& data, const IOOptions& options, const DataVerificationInfo&,
                  IODebugContext* debug) override {
    return Append(data, options, debug);
  }

 private:
  // A block of the log's format. The engine's inspection at a start expects padding to end where one does.
  static constexpr uint64_t kBlock = 32 << 10;
  static constexpr uint64_t kSmallWrite = kBlock / 4;

  int descriptor_;
  uint64_t written_ = 0;
  uint64_t padded_ = 0;
};

class TableFileSystem : public FileSystemWrapper {
 public:
  TableFileSystem() : FileSystemWrapper(FileSystem::Default()) {}
  const char* Name() const override { return "LianaTableFileSystem"; }

  // These files have no asynchronous reads or prefetching of their own, so RocksDB uses its own buffers.
  void SupportedOps(int64_t& operations) override { operations = 0; }

  IOStatus NewWritableFile(const std::string& path, const FileOptions& options, std::unique_ptr<FSWritableFile>* result,
                           IODebugContext* debug) override {
    IOStatus status = target()->NewWritableFile(path, options, result, debug);
    int descriptor = status.ok() && path.ends_with(".log") ? open(path.c_str(), O_WRONLY | O_CLOEXEC) : -1;
    if (descriptor >= 0) *result = std::make_unique<PaddedLog>(std::move(*result), descriptor);
    return status;
  }

  IOStatus NewRandomAccessFile(const std::string& path, const FileOptions&, std::unique_ptr<FSRandomAccessFile>* result,
                               IODebugContext*) override {
    const void* table;
    uint64_t size;
    int error = -liana_table_open(path.c_str(), &table, &size);
    if (error == 0) {
      *result = std::make_unique<Table>(path, table, size);
      return IOStatus::OK();
    }
    std::string context = "While open a file for random read: " + path;
    return error == ENOENT ? IOStatus::PathNotFound(context, strerror(error))
                           : IOStatus::IOError(context, strerror(error));
  }
};

}  // namespace

// RocksDB defines this in db/c.cc, and not in a header.
struct rocksdb_env_t {
  Env* rep;
  bool is_default;
};

// The environment lives as long as the process, as RocksDB's default one does.
extern "C" rocksdb_env_t* liana_table_env() {
  static Env* env = NewCompositeEnv(std::make_shared<TableFileSystem>()).release();
  return new rocksdb_env_t{env, true};
}
