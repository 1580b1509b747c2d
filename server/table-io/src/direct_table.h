// Writes a table with direct I/O, for a store whose reads bypass the page cache.
//
// Nothing would read the table's pages from that cache, yet the kernel would allocate, clear, write back and free each of
// them. RocksDB's own direct writes would save nothing: they are as small as its buffer, and each one waits for the disk.

#pragma once

#include <algorithm>
#include <cstring>
#include <utility>

#include "rocksdb/file_system.h"

// These are defined in ffi.rs.
extern "C" {
void* liana_buffer_new(size_t length, char** bytes);
void liana_buffer_free(void* buffer);
}

namespace {

using namespace rocksdb;

// `file` must have been opened for direct writes. RocksDB sees an ordinary file.
class DirectTable : public FSWritableFileOwnerWrapper {
 public:
  using FSWritableFileOwnerWrapper::FSWritableFileOwnerWrapper;

  bool use_direct_io() const override { return false; }
  uint64_t GetFileSize(const IOOptions&, IODebugContext*) override { return offset_ + filled_; }

  IOStatus Append(const Slice& data, const IOOptions& options, IODebugContext* debug) override {
    for (Slice rest = data; !rest.empty();) {
      const size_t count = std::min(rest.size(), kBufferBytes - filled_);
      memcpy(bytes_ + filled_, rest.data(), count);
      rest.remove_prefix(count);
      filled_ += count;
      is_tail_written_ = false;
      if (filled_ < kBufferBytes) break;
      IOStatus status = target()->PositionedAppend({bytes_, filled_}, offset_, options, debug);
      if (!status.ok()) return status;
      offset_ += std::exchange(filled_, 0);
    }
    return IOStatus::OK();
  }

  IOStatus Append(const Slice& data, const IOOptions& options, const DataVerificationInfo&,
                  IODebugContext* debug) override {
    return Append(data, options, debug);
  }

  IOStatus RangeSync(uint64_t, uint64_t, const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }

  IOStatus Sync(const IOOptions& options, IODebugContext* debug) override {
    IOStatus status = WriteTail(options, debug);
    return status.ok() ? target()->Sync(options, debug) : status;
  }

  IOStatus Fsync(const IOOptions& options, IODebugContext* debug) override {
    IOStatus status = WriteTail(options, debug);
    return status.ok() ? target()->Fsync(options, debug) : status;
  }

  IOStatus Close(const IOOptions& options, IODebugContext* debug) override {
    IOStatus status = WriteTail(options, debug), closed = target()->Close(options, debug);
    return status.ok() ? closed : status;
  }

 private:
  static constexpr size_t kPage = 4 << 10, kBufferBytes = 512 << 10;

  // A direct write is of whole sectors, so the padding is cut off again. The bytes stay here, in case more follow.
  IOStatus WriteTail(const IOOptions& options, IODebugContext* debug) {
    if (is_tail_written_) return IOStatus::OK();
    const size_t padded = (filled_ + kPage - 1) / kPage * kPage;
    memset(bytes_ + filled_, 0, padded - filled_);
    IOStatus status = target()->PositionedAppend({bytes_, padded}, offset_, options, debug);
    if (status.ok()) status = target()->Truncate(offset_ + filled_, options, debug);
    is_tail_written_ = status.ok();
    return status;
  }

  char* bytes_;
  const FSAllocationPtr buffer_{liana_buffer_new(kBufferBytes, &bytes_), liana_buffer_free};
  // Where the buffer's first byte belongs in the file, and how many bytes it has.
  uint64_t offset_ = 0;
  size_t filled_ = 0;
  bool is_tail_written_ = true;
};

}  // namespace
