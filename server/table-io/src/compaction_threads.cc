// Knows which threads run compactions, since RocksDB does not say so when it asks what a file system can do.

#include "rocksdb/listener.h"
#include "rocksdb/utilities/object_registry.h"

using namespace rocksdb;

namespace {

constexpr const char* kName = "LianaCompactionThreads";

// It is never cleared, because the answer must not change while the thread has an iterator.
thread_local bool has_compacted = false;

class CompactionThreads : public EventListener {
 public:
  const char* Name() const override { return kName; }

  void OnSubcompactionBegin(const SubcompactionJobInfo&) override { has_compacted = true; }
};

}  // namespace

extern "C" bool liana_is_compaction_thread() { return has_compacted; }

// Lets the option `listeners` name the listener.
extern "C" void liana_register_compaction_threads() {
  ObjectLibrary::Default()->AddFactory<EventListener>(
      kName, [](const std::string&, std::unique_ptr<EventListener>* owner, std::string*) {
        *owner = std::make_unique<CompactionThreads>();
        return owner->get();
      });
}
