// A RocksDB FileSystem that hands every read of a table file to Rust, pads the write-ahead log, keeps compactions from
// filling the disk, and keeps every file after a failed commit. RocksDB's C interface has no way to do these things.

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstring>

#include "commit_guard.h"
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
    // This must match the message of RocksDB's own file system, because the engine parses the table's name from it.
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

// A sync of a file that has grown must also save the file's length and extents, which takes a second trip to the disk.
// So while syncs are small, the log is padded with zeros ahead of its end, and its records overwrite those. Padding writes
// every byte twice, so it stops while syncs are large. RocksDB trims the file when it closes it.
class PaddedLog : public FSWritableFileOwnerWrapper {
 public:
  PaddedLog(std::unique_ptr<FSWritableFile> log, int descriptor)
      : FSWritableFileOwnerWrapper(std::move(log)), descriptor_(descriptor) {}
  ~PaddedLog() override { close(descriptor_); }

  IOStatus Append(const Slice& data, const IOOptions& options, IODebugContext* debug) override {
    IOStatus status = target()->Append(data, options, debug);
    if (!status.ok()) return status;
    written_ += data.size();
    uint64_t unsynced = unsynced_ += data.size();
    if (written_ > padded_ && std::max(unsynced, last_sync_.load()) <= kSmallSync) Pad();
    return status;
  }

  IOStatus Append(const Slice& data, const IOOptions& options, const DataVerificationInfo&,
                  IODebugContext* debug) override {
    return Append(data, options, debug);
  }

  // RocksDB may call this on another thread, during an Append.
  IOStatus Sync(const IOOptions& options, IODebugContext* debug) override {
    last_sync_ = unsynced_.exchange(0);
    return target()->Sync(options, debug);
  }

 private:
  static constexpr uint64_t kPage = 4 << 10, kSmallSync = 8 << 10, kMaxPadding = 256 << 10;
  // RocksDB's reader skips zeros only if they end where a block of its format does.
  static constexpr uint64_t kBlock = 32 << 10;

  // Writes a page at a time, since a larger write makes larger pages in the kernel's cache, which cost more to sync.
  // After a failure the log grows with each write, which is only slower.
  void Pad() {
    static const char zeros[kPage] = {};
    padded_ = (written_ + std::min(written_ / 4, kMaxPadding) + kBlock - 1) / kBlock * kBlock;
    for (uint64_t at = written_; at < padded_;) {
      ssize_t count = pwrite(descriptor_, zeros, kPage - at % kPage, at);
      if (count <= 0) return;
      at += count;
    }
  }

  int descriptor_;
  uint64_t written_ = 0, padded_ = 0;
  // The bytes written since the last sync began, and the bytes that the last sync covered.
  std::atomic<uint64_t> unsynced_ = 0, last_sync_ = 0;
};

// A compaction that runs out of space has lost nothing, whereas a log or a flush that does closes the store. So a
// compaction's output leaves the last of the disk to those.
class NewTable : public FSWritableFileOwnerWrapper {
 public:
  NewTable(std::unique_ptr<FSWritableFile> table, std::string path)
      : FSWritableFileOwnerWrapper(std::move(table)), path_(std::move(path)) {}

  // This allocates the whole table at once.
  void PrepareWrite(size_t offset, size_t length, const IOOptions& options, IODebugContext* debug) override {
    if (offset == 0) may_preallocate_ = Room() > kRoomToPreallocate;
    if (may_preallocate_) target()->PrepareWrite(offset, length, options, debug);
  }

  IOStatus Append(const Slice& data, const IOOptions& options, IODebugContext* debug) override {
    if (options.io_activity == Env::IOActivity::kCompaction && (allowed_ -= data.size()) < 0) {
      const int64_t room = Room() - data.size();
      if (room < 0) return IOStatus::NoSpace("A compaction may not fill the disk", path_);
      allowed_ = std::min(room / kWriters, kMaxUnchecked);
    }
    return target()->Append(data, options, debug);
  }

  IOStatus Append(const Slice& data, const IOOptions& options, const DataVerificationInfo&,
                  IODebugContext* debug) override {
    return Append(data, options, debug);
  }

 private:
  // What is left to the others is a quarter of the least reserve in the leader's `space.rs`.
  static constexpr int64_t kMaxLeft = 64 << 20, kLeftPerDisk = 32;
  static constexpr int64_t kWriters = 16, kMaxUnchecked = 4 << 20, kRoomToPreallocate = int64_t{4} << 30;

  // The bytes that compactions may still take. Some network file systems report no size.
  int64_t Room() const {
    struct statvfs disk;
    if (statvfs(path_.c_str(), &disk) != 0 || disk.f_blocks == 0) return INT64_MAX;
    const int64_t size = disk.f_blocks * disk.f_frsize, free = disk.f_bavail * disk.f_frsize;
    return free - std::min(size / kLeftPerDisk, kMaxLeft);
  }

  std::string path_;
  bool may_preallocate_ = false;
  // The bytes that may be written before the disk is looked at again.
  int64_t allowed_ = 0;
};

class TableFileSystem : public FileSystemWrapper {
 public:
  TableFileSystem() : FileSystemWrapper(std::make_shared<CommitGuard>(FileSystem::Default())) {}
  const char* Name() const override { return "LianaTableFileSystem"; }

  // These files have no asynchronous reads or prefetching of their own, so RocksDB uses its own buffers.
  void SupportedOps(int64_t& operations) override { operations = 0; }

  IOStatus NewWritableFile(const std::string& path, const FileOptions& options, std::unique_ptr<FSWritableFile>* result,
                           IODebugContext* debug) override {
    IOStatus status = target()->NewWritableFile(path, options, result, debug);
    int descriptor = status.ok() && path.ends_with(".log") ? open(path.c_str(), O_WRONLY | O_CLOEXEC) : -1;
    if (descriptor >= 0) *result = std::make_unique<PaddedLog>(std::move(*result), descriptor);
    if (status.ok() && path.ends_with(".sst")) *result = std::make_unique<NewTable>(std::move(*result), path);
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

// Each database needs an environment of its own, for its `CommitGuard`. All of them share the default one's threads.
extern "C" rocksdb_env_t* liana_table_env() {
  return new rocksdb_env_t{NewCompositeEnv(std::make_shared<TableFileSystem>()).release(), false};
}
