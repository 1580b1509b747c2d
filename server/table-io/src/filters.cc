// Gives the upper levels of a store more exact Bloom filters than its last level, as Monkey does.
//
// A get asks the filter of every table at level 0, and each false positive costs a read and another
// wait for its batch. Those tables have few of the store's keys, so more bits for them take little memory. The
// filters are RocksDB's own kind, so any release reads them.

#include "rocksdb/filter_policy.h"
#include "rocksdb/utilities/object_registry.h"

using namespace rocksdb;

namespace {

constexpr const char* kName = "LianaFilters";
// These are wrong about one key in a hundred, one in a thousand, and one in 15,000. Level 0 may have dozens of tables.
constexpr double kLastLevelBits = 10, kUpperLevelBits = 16, kLevel0Bits = 24;

class Filters : public FilterPolicy {
 public:
  const char* Name() const override { return kName; }
  const char* CompatibilityName() const override { return last_->CompatibilityName(); }
  FilterBitsReader* GetFilterBitsReader(const Slice& contents) const override {
    return last_->GetFilterBitsReader(contents);
  }

  // A table without a level is written to be ingested, and usually goes to the last level.
  FilterBitsBuilder* GetBuilderWithContext(const FilterBuildingContext& table) const override {
    if (table.is_bottommost || table.level_at_creation < 0) return last_->GetBuilderWithContext(table);
    return (table.level_at_creation == 0 ? level_0_ : upper_)->GetBuilderWithContext(table);
  }

 private:
  const std::unique_ptr<const FilterPolicy> last_{NewBloomFilterPolicy(kLastLevelBits)};
  const std::unique_ptr<const FilterPolicy> upper_{NewBloomFilterPolicy(kUpperLevelBits)};
  const std::unique_ptr<const FilterPolicy> level_0_{NewBloomFilterPolicy(kLevel0Bits)};
};

}  // namespace

// Lets the option `filter_policy` name the policy.
extern "C" void liana_register_filters() {
  ObjectLibrary::Default()->AddFactory<const FilterPolicy>(
      kName, [](const std::string&, std::unique_ptr<const FilterPolicy>* owner, std::string*) {
        *owner = std::make_unique<Filters>();
        return owner->get();
      });
}
