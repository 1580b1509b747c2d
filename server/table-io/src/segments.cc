// Ends a compaction's tables between queues, and has them moved on to the last level at once.
// linux/segments.rs explains why.

#include <utility>

#include "rocksdb/sst_partitioner.h"
#include "rocksdb/table_properties.h"
#include "rocksdb/utilities/object_registry.h"

using namespace rocksdb;

namespace {

constexpr const char* kName = "LianaSegments";
// The keys of a queue begin with the same bytes, as many as this.
constexpr size_t kQueueBytes = 4;

bool IsSameQueue(const Slice& a, const Slice& b) { return a.difference_offset(b) >= kQueueBytes; }

class Segment : public TablePropertiesCollector {
 public:
  explicit Segment(uint64_t min_bytes) : min_bytes_(min_bytes) {}

  const char* Name() const override { return kName; }

  Status AddUserKey(const Slice& key, const Slice&, EntryType type, SequenceNumber, uint64_t file_bytes) override {
    if (first_key_.empty()) first_key_ = key.ToString();
    has_one_queue_ &= IsSameQueue(first_key_, key);
    is_ready_ |= file_bytes >= min_bytes_ || type == kEntryRangeDeletion;
    return Status::OK();
  }

  // A table of several queues overlaps their older tables, so moving it early would only rewrite those more often.
  bool NeedCompact() const override { return is_ready_ && has_one_queue_; }

  // The table itself says nothing of this, so any release reads it.
  Status Finish(UserCollectedProperties*) override { return Status::OK(); }
  UserCollectedProperties GetReadableProperties() const override { return {}; }

 private:
  const uint64_t min_bytes_;
  std::string first_key_;
  bool is_ready_ = false, has_one_queue_ = true;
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
    const uint64_t size = request.current_output_file_size, before = std::exchange(file_bytes_, size);
    queue_bytes_ += size < before ? size : size - before;
    if (IsSameQueue(*request.prev_user_key, *request.current_user_key)) return kNotRequired;
    return std::exchange(queue_bytes_, 0) >= min_bytes_ ? kRequired : kNotRequired;
  }

  bool CanDoTrivialMove(const Slice&, const Slice&) override { return true; }

 private:
  const uint64_t min_bytes_;
  // The size of the table that is being written, and how much the present queue has put in it and those before it.
  uint64_t file_bytes_ = 0, queue_bytes_ = 0;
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
