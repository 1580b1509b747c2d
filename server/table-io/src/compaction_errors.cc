// Keeps a compaction that has run out of space from becoming an error of the whole database.
//
// Such a compaction has lost nothing, since its input is still there. But RocksDB would remember the error until as much
// space is free as that input takes. Until then it would refuse manual flushes and most compactions, including those that
// drop deleted rows and need no room at all. A full disk would therefore stay full.
//
// After any other error, the leader opens the store again. So RocksDB's own recovery is turned off, which can deadlock: a
// stalled write waits for the recovery, whose flush waits for that write.

#include "rocksdb/listener.h"
#include "rocksdb/utilities/object_registry.h"

using namespace rocksdb;

namespace {

constexpr const char* kName = "LianaCompactionErrors";

class CompactionErrors : public EventListener {
 public:
  const char* Name() const override { return kName; }

  void OnBackgroundError(BackgroundErrorReason reason, Status* error) override {
    if (reason == BackgroundErrorReason::kCompaction && error->IsNoSpace()) *error = Status::OK();
  }

  void OnErrorRecoveryBegin(BackgroundErrorReason, Status, bool* auto_recovery) override { *auto_recovery = false; }
};

}  // namespace

// Lets the option `listeners` name the listener, since the Rust bindings have no other way to add one.
extern "C" void liana_register_compaction_errors() {
  ObjectLibrary::Default()->AddFactory<EventListener>(
      kName, [](const std::string&, std::unique_ptr<EventListener>* owner, std::string*) {
        *owner = std::make_unique<CompactionErrors>();
        return owner->get();
      });
}
