// Ends a compaction's tables between queues, and has them moved on to the last level at once.
// linux/segments.rs explains why.

#include "rocksdb/sst_partitioner.h"
#include "rocksdb/table_properties.h"
#include "rocksdb/utilities/object_registry.h"

using namespace rocksdb;

namespace {

constexpr const char* kName = "LianaSegments";
// The keys of a queue begin with the same bytes, as many as this.
constexpr size_t kQueueBytes = 4;

class Segment : public TablePropertiesCollector {
 public:
  explicit Segment(uint64_t min_bytes) : min_bytes_(min_bytes) {}

  const char* Name() const override { return kName; }

  Status AddUserKey(const Slice&, const Slice&, EntryType type, SequenceNumber, uint64_t file_bytes) override {
    is_ready_ |= file_bytes >= min_bytes_ || type == kEntryRangeDeletion;
    return Status::OK();
  }

  bool NeedCompact() const override { return is_ready_; }

  // The table itself says nothing of this, so any release reads it.
  Status Finish(UserCollectedProperties*) override { return Status::OK(); }
  UserCollectedProperties GetReadableProperties() const override { return {}; }

 private:
  const uint64_t min_bytes_;
  bool is_ready_ = false;
};

class Segments : public TablePropertiesCollectorFactory {
 public:
  explicit Segments(uint64_t min_bytes) : min_bytes_(min_bytes) {}

  std::string GetId() const override { return std::string(kName) + "." + std::to_string(min_bytes_); }

  const char* Name() const override { return kName; }

  TablePropertiesCollector* CreateTablePropertiesCollector(Context table) override {
    const bool is_between = table.level_at_creation > 0 && table.level_at_creation < table.num_levels - 1;
    return is_between ? new Segment(min_bytes_) : nullptr;
  }

 private:
  const uint64_t min_bytes_;
};

// A table that had the end of one queue and the start of the next would be rewritten for each addition to the first.
class Cut : public SstPartitioner {
 public:
  explicit Cut(uint64_t min_bytes) : min_bytes_(min_bytes) {}

  const char* Name() const override { return kName; }

  PartitionerResult ShouldPartition(const PartitionerRequest& request) override {
    const bool is_new_queue = request.prev_user_key->difference_offset(*request.current_user_key) < kQueueBytes;
    return is_new_queue && request.current_output_file_size >= min_bytes_ ? kRequired : kNotRequired;
  }

  bool CanDoTrivialMove(const Slice&, const Slice&) override { return true; }

 private:
  const uint64_t min_bytes_;
};

class Cuts : public SstPartitionerFactory {
 public:
  explicit Cuts(uint64_t min_bytes) : min_bytes_(min_bytes) {}

  std::string GetId() const override { return std::string(kName) + "." + std::to_string(min_bytes_); }

  const char* Name() const override { return kName; }

  // Quiet queues share tables, or a store with thousands of them would have as many tiny files.
  std::unique_ptr<SstPartitioner> CreatePartitioner(const SstPartitioner::Context&) const override {
    return std::make_unique<Cut>(min_bytes_ / 4);
  }

 private:
  const uint64_t min_bytes_;
};

template <class Interface, class Factory>
void Register() {
  ObjectLibrary::Default()->AddFactory<Interface>(
      ObjectLibrary::PatternEntry(kName, false).AddNumber("."),
      [](const std::string& id, std::unique_ptr<Interface>* owner, std::string*) {
        *owner = std::make_unique<Factory>(std::stoull(id.substr(id.find('.') + 1)));
        return owner->get();
      });
}

}  // namespace

// Lets options name the two factories and their size, as in `LianaSegments.4096`.
extern "C" void liana_register_segments() {
  Register<TablePropertiesCollectorFactory, Segments>();
  Register<SstPartitionerFactory, Cuts>();
}
