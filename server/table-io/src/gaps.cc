// Has compactions end their tables where ingested ones are about to arrive. linux/gaps.rs explains why.

#include "rocksdb/sst_partitioner.h"
#include "rocksdb/utilities/object_registry.h"

using namespace rocksdb;

// These must match linux/gaps.rs.
extern "C" {
bool liana_has_gaps(uint64_t store);
bool liana_has_gap_between(uint64_t store, uint32_t prefix, uint32_t later_prefix);
}

namespace {

constexpr const char* kName = "LianaGaps";

uint32_t PrefixOf(const Slice& key) {
  uint32_t prefix = 0;
  for (size_t at = 0; at < 4; at++) prefix = prefix << 8 | (at < key.size() ? static_cast<uint8_t>(key[at]) : 0);
  return prefix;
}

bool HasGapBetween(uint64_t store, const Slice& key, const Slice& later_key) {
  const uint32_t prefix = PrefixOf(key), later_prefix = PrefixOf(later_key);
  return prefix < later_prefix && liana_has_gap_between(store, prefix, later_prefix);
}

class Gaps : public SstPartitioner {
 public:
  explicit Gaps(uint64_t store) : store_(store) {}

  const char* Name() const override { return kName; }

  PartitionerResult ShouldPartition(const PartitionerRequest& request) override {
    return HasGapBetween(store_, *request.prev_user_key, *request.current_user_key) ? kRequired : kNotRequired;
  }

  bool CanDoTrivialMove(const Slice& first, const Slice& last) override { return !HasGapBetween(store_, first, last); }

 private:
  const uint64_t store_;
};

class GapsFactory : public SstPartitionerFactory {
 public:
  explicit GapsFactory(uint64_t store) : store_(store) {}

  std::string GetId() const override { return std::string(kName) + "." + std::to_string(store_); }

  const char* Name() const override { return kName; }

  std::unique_ptr<SstPartitioner> CreatePartitioner(const SstPartitioner::Context&) const override {
    return liana_has_gaps(store_) ? std::make_unique<Gaps>(store_) : nullptr;
  }

 private:
  const uint64_t store_;
};

}  // namespace

// Lets the option `sst_partitioner_factory` name the factory and its store, as in `LianaGaps.7`.
extern "C" void liana_register_gaps() {
  ObjectLibrary::Default()->AddFactory<SstPartitionerFactory>(
      ObjectLibrary::PatternEntry(kName, false).AddNumber("."),
      [](const std::string& id, std::unique_ptr<SstPartitionerFactory>* owner, std::string*) {
        *owner = std::make_unique<GapsFactory>(std::stoull(id.substr(id.find('.') + 1)));
        return owner->get();
      });
}
