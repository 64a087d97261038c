#include "disk/engine/head_layer_group.h"

#include "base/codec.h"

namespace evac::store {
namespace {

uint32_t get_layer_count(std::string_view bytes) { return static_cast<uint8_t>(bytes[0]); }

size_t get_layer_table_offset(uint32_t layer_count) {
  return 1 + std::bit_width(layer_count - 1) * sizeof(uint64_t);
}

/// Returns the position of the layer of the block at `offset` among the distinct layers.
uint32_t load_layer_position(std::string_view bytes, uint32_t offset) {
  uint32_t position = 0;
  const auto width = static_cast<uint32_t>(std::bit_width(get_layer_count(bytes) - 1));
  for (uint32_t bit = 0; bit < width; ++bit) {
    const uint32_t byte = static_cast<uint8_t>(bytes[1 + bit * sizeof(uint64_t) + offset / 8]);
    position |= (byte >> offset % 8 & 1U) << bit;
  }
  return position;
}

}  // namespace

HeadLayerGroup::HeadLayerGroup(const Layers& layers) {
  Layers sorted = layers;
  std::ranges::sort(sorted);
  if (sorted.back() == Layer::base) return;
  const std::span distinct(sorted.begin(), std::ranges::unique(sorted).begin());
  std::array<uint64_t, std::bit_width(EntryGroup::kSize - 1)> words{};
  for (uint32_t offset = 0; offset < EntryGroup::kSize; ++offset) {
    const uint64_t position = std::ranges::lower_bound(distinct, layers[offset]) - distinct.begin();
    for (uint32_t bit = 0; bit < words.size(); ++bit)
      words[bit] |= (position >> bit & 1U) << offset;
  }
  Encoder encoder;
  encoder.encode(distinct.size());
  encoder.body.append(reinterpret_cast<const char*>(words.data()),
                      get_layer_table_offset(distinct.size()) - 1);
  for (uint64_t previous = 0; const Layer layer : distinct) {
    encoder.encode(std::to_underlying(layer) - std::exchange(previous, std::to_underlying(layer)));
  }
  // A copy has no spare capacity.
  bytes_ = std::string(encoder.body);
}

std::optional<HeadLayerGroup::Layers> HeadLayerGroup::unpack_layers(std::string_view bytes) {
  Layers layers{};
  if (bytes.empty()) return layers;
  const uint32_t count = get_layer_count(bytes);
  if (count == 0 || count > EntryGroup::kSize || bytes.size() < get_layer_table_offset(count)) {
    return std::nullopt;
  }
  Decoder decoder(bytes.substr(get_layer_table_offset(count)));
  Layers distinct{};
  for (uint64_t position = 0, layer = 0; position < count; ++position) {
    layer += decoder.read<uint64_t>();
    distinct[position] = Layer{layer};
  }
  for (uint32_t offset = 0; offset < EntryGroup::kSize; ++offset) {
    const uint32_t position = load_layer_position(bytes, offset);
    if (position >= count || distinct[position] == kHeadLimit) return std::nullopt;
    layers[offset] = distinct[position];
  }
  return decoder.is_complete() ? std::optional(layers) : std::nullopt;
}

Layer HeadLayerGroup::get_layer(uint32_t offset) const {
  if (bytes_.empty()) return Layer::base;
  Decoder decoder(std::string_view(bytes_).substr(get_layer_table_offset(get_layer_count(bytes_))));
  uint64_t layer = 0;
  for (uint32_t count = load_layer_position(bytes_, offset) + 1; count > 0; --count) {
    layer += decoder.read<uint64_t>();
  }
  return Layer{layer};
}

HeadLayerGroup::Layers HeadLayerGroup::get_layers() const {
  const std::optional<Layers> layers = unpack_layers(bytes_);
  EVAC_CHECK(layers.has_value());
  return *layers;
}

}  // namespace evac::store
