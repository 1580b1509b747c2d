// Lets a table's writer stop compressing while most of its blocks do not shrink.
//
// RocksDB's own wrapper does that, and goes on trying one block in ten. The tables are as any release writes them.

#include "rocksdb/advanced_compression.h"
#include "rocksdb/utilities/object_registry.h"

using namespace rocksdb;

namespace {

constexpr const char* kName = "LianaCompression";

// The wrapper has no name of its own, by which an option could ask for it.
class Compression : public CompressionManagerWrapper {
 public:
  Compression() : CompressionManagerWrapper(CreateAutoSkipCompressionManager()) {}
  const char* Name() const override { return kName; }
};

}  // namespace

// Lets the option `compression_manager` name the class.
extern "C" void liana_register_compression() {
  ObjectLibrary::Default()->AddFactory<CompressionManager>(
      kName, [](const std::string&, std::unique_ptr<CompressionManager>* owner, std::string*) {
        *owner = std::make_unique<Compression>();
        return owner->get();
      });
}
