// Has compactions end their tables where ingested ones are about to arrive. linux/gaps.rs explains why.

#include "rocksdb/sst_partitioner.h"
#include "rocksdb/utilities/object_registry.h"

using namespace rocksdb;

// These must match linux/gaps.rs.
extern "C" {
bool liana_has_gaps();
bool liana_has_gap_between(uint32_t prefix, uint32_t later_prefix);
}

namespace {

constexpr const char* kName = "LianaGaps";

uint32_t PrefixOf(const Slice& key) {
  uint32_t prefix = 0;
  for (size_t at = 0; at < 4; at++) prefix = prefix << 8 | (at < key.size() ? static_cast<uint8_t>(key[at]) : 0);
  return prefix;
}

bool HasGapBetween(const Slice& key, const Slice& later_key) {
  const uint32_t prefix = PrefixOf(key), later_prefix = PrefixOf(later_key);
  return prefix < later_prefix && liana_has_gap_between(prefix, later_prefix);
}

class Gaps : public SstPartitioner {
 public:
  const char* Name() const override { return kName; }

  PartitionerResult ShouldPartition(const PartitionerRequest& request) override {
    return HasGapBetween(*request.prev_user_key, *request.current_user_key) ? kRequired : kNotRequired;
  }

  bool CanDoTrivialMove(const Slice& first, const Slice& last) override { return !HasGapBetween(first, last); }
};

class GapsFactory : public SstPartitionerFactory {
 public:
  const char* Name() const override { return kName; }

  std::unique_ptr<SstPartitioner> CreatePartitioner(const SstPartitioner::Context&) const override {
    return liana_has_gaps() ? std::make_unique<Gaps>() : nullptr;
  }
};

}  // namespace

// Lets the option `sst_partitioner_factory` name the factory.
extern "C" void liana_register_gaps() {
  ObjectLibrary::Default()->AddFactory<SstPartitionerFactory>(
      kName, [](const std::string&, std::unique_ptr<SstPartitionerFactory>* owner, std::string*) {
        *owner = std::make_unique<GapsFactory>();
        return owner->get();
      });
}
