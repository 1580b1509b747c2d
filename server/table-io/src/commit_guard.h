// A RocksDB FileSystem that creates and deletes no file once a commit to the MANIFEST has failed.
//
// After such a failure nobody knows whether the edit is on the disk, so both the old files and the new ones may be
// needed. RocksDB means to keep them, but forgets to if an option is changed, or if the edit was an ingestion's. So the
// folder is left exactly as it is, and the database fails. The next one that opens it reads what the MANIFEST says.

#pragma once

#include <atomic>

#include "rocksdb/file_system.h"

namespace {

using namespace rocksdb;

// Remembers whether any step of a commit has failed.
class Commits {
 public:
  IOStatus Watch(IOStatus step) {
    if (!step.ok()) has_failed_ = true;
    return step;
  }

  IOStatus Check() const {
    return has_failed_ ? IOStatus::IOError("an earlier change to the MANIFEST has failed") : IOStatus::OK();
  }

 private:
  std::atomic<bool> has_failed_ = false;
};

class WatchedManifest : public FSWritableFileOwnerWrapper {
 public:
  WatchedManifest(std::unique_ptr<FSWritableFile> file, std::shared_ptr<Commits> commits)
      : FSWritableFileOwnerWrapper(std::move(file)), commits_(std::move(commits)) {}

  IOStatus Append(const Slice& data, const IOOptions& options, IODebugContext* debug) override {
    return commits_->Watch(target()->Append(data, options, debug));
  }

  IOStatus Append(const Slice& data, const IOOptions& options, const DataVerificationInfo&,
                  IODebugContext* debug) override {
    return Append(data, options, debug);
  }

  IOStatus RangeSync(uint64_t offset, uint64_t length, const IOOptions& options, IODebugContext* debug) override {
    return commits_->Watch(target()->RangeSync(offset, length, options, debug));
  }

  IOStatus Sync(const IOOptions& options, IODebugContext* debug) override {
    return commits_->Watch(target()->Sync(options, debug));
  }

 private:
  std::shared_ptr<Commits> commits_;
};

class WatchedFolder : public FSDirectoryWrapper {
 public:
  WatchedFolder(std::unique_ptr<FSDirectory> folder, std::shared_ptr<Commits> commits)
      : FSDirectoryWrapper(std::move(folder)), commits_(std::move(commits)) {}

  IOStatus FsyncWithDirOptions(const IOOptions& options, IODebugContext* debug, const DirFsyncOptions& why) override {
    IOStatus status = FSDirectoryWrapper::FsyncWithDirOptions(options, debug, why);
    return why.renamed_new_name.ends_with("/CURRENT") ? commits_->Watch(status) : status;
  }

 private:
  std::shared_ptr<Commits> commits_;
};

class CommitGuard : public FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;
  const char* Name() const override { return "LianaCommitGuard"; }

  // Without this refusal RocksDB could recover by itself, and would then fill the disk with files that it cannot delete.
  IOStatus NewWritableFile(const std::string& path, const FileOptions& options, std::unique_ptr<FSWritableFile>* result,
                           IODebugContext* debug) override {
    IOStatus status = commits_->Check();
    if (status.ok()) status = target()->NewWritableFile(path, options, result, debug);
    if (status.ok() && path.substr(path.rfind('/') + 1).starts_with("MANIFEST-")) {
      *result = std::make_unique<WatchedManifest>(std::move(*result), commits_);
    }
    return status;
  }

  IOStatus NewDirectory(const std::string& path, const IOOptions& options, std::unique_ptr<FSDirectory>* result,
                        IODebugContext* debug) override {
    IOStatus status = target()->NewDirectory(path, options, result, debug);
    if (status.ok()) *result = std::make_unique<WatchedFolder>(std::move(*result), commits_);
    return status;
  }

  IOStatus RenameFile(const std::string& from, const std::string& to, const IOOptions& options,
                      IODebugContext* debug) override {
    IOStatus status = target()->RenameFile(from, to, options, debug);
    return to.ends_with("/CURRENT") ? commits_->Watch(status) : status;
  }

  IOStatus DeleteFile(const std::string& path, const IOOptions& options, IODebugContext* debug) override {
    IOStatus status = commits_->Check();
    return status.ok() ? target()->DeleteFile(path, options, debug) : status;
  }

 private:
  std::shared_ptr<Commits> commits_ = std::make_shared<Commits>();
};

}  // namespace
