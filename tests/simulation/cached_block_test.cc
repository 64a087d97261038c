// Partial writes that take their base from the writer's previous one instead of reading it.

#include "simulation/scripted_cluster.h"

namespace evac::simulation::cached_block_test {
namespace {

class CachedBlockTest : public ScriptedClusterTest {
 protected:
  using VolumePointer = std::shared_ptr<Volume>;
  using Pages = std::vector<int>;

  static Task<Result<void>> write_page(Volume& volume, size_t page_index, uint8_t value) {
    return volume.write(page_index * kPageSize, make_block(value).slice(0, kPageSize));
  }

  /// Returns the first byte of each of the first three pages.
  static Task<Result<Pages>> read_pages(Volume& volume) {
    const Buffer block = EVAC_CO_TRY(co_await volume.read(0, kBlockSize)).at(0);
    Pages values(3);
    for (size_t index = 0; index < values.size(); ++index) {
      values[index] = std::to_integer<int>(block.data()[index * kPageSize]);
    }
    co_return values;
  }

  /// Runs `script` on a volume whose first page a partial write has just set to 1.
  void run_after_partial_write(
      const std::function<Task<Result<void>>(VolumeClient&, Volume&)>& script) {
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      EVAC_CO_TRY(co_await create_volume(client, "volume"));
      const VolumePointer volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
      EVAC_CO_TRY(co_await write_page(*volume, 0, 1));
      co_return co_await script(client, *volume);
    });
  }

  /// Sets the second page to 2 through a gateway of the same owner, while the first is silent.
  Task<Result<void>> write_as_other_client() {
    for (const Machine& controller : cluster.get_controllers()) {
      fabric.block_link("client", controller.get_host());
    }
    std::optional<Result<void>> result;
    const auto run_program = [&](Network& network) -> Task<void> {
      VolumeClient client(network, {.controllers = cluster.get_controller_addresses()});
      result = co_await write_page(
          *(co_await client.open_volume("volume", {{.host = "client"}})).value(), 1, 2);
    };
    const Machine machine(simulator, fabric, "other", run_program);
    while (!result) co_await sleep_for(10ms);
    for (const Machine& controller : cluster.get_controllers()) {
      fabric.unblock_link("client", controller.get_host());
    }
    co_return *result;
  }
};

TEST_F(CachedBlockTest, SecondWriteToABlockTakesOneRoundTrip) {
  run_after_partial_write([&](VolumeClient&, Volume& volume) -> Task<Result<void>> {
    fabric.set_conditions({.minimum_latency = 20ms, .maximum_latency = 20ms});
    const TimePoint start_time = get_now();
    EVAC_CO_TRY(co_await write_page(volume, 1, 2));
    EXPECT_LT(get_now() - start_time, 80ms);
    EXPECT_EQ(co_await read_pages(volume), (Pages{1, 2, 0}));
    co_return {};
  });
}

TEST_F(CachedBlockTest, KeepsAWholeBlockWriteBetweenTwoPartialOnes) {
  run_after_partial_write([&](VolumeClient&, Volume& volume) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await volume.write(0, make_block(7)));
    EVAC_CO_TRY(co_await write_page(volume, 1, 2));
    EXPECT_EQ(co_await read_pages(volume), (Pages{7, 2, 7}));
    co_return {};
  });
}

TEST_F(CachedBlockTest, KeepsTheWriteOfAnotherWriterAfterReopening) {
  run_after_partial_write([&](VolumeClient& client, Volume& volume) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_as_other_client());
    const VolumePointer reopened = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await write_page(*reopened, 2, 3));
    EXPECT_EQ(co_await read_pages(volume), (Pages{1, 2, 3}));
    co_return {};
  });
}

TEST_F(CachedBlockTest, FencedWriterCannotRestoreItsOldBlock) {
  run_after_partial_write([&](VolumeClient&, Volume& volume) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_as_other_client());
    EXPECT_EQ((co_await write_page(volume, 2, 3)).error().code, ErrorCode::fenced);
    EXPECT_EQ(co_await read_pages(volume), (Pages{1, 2, 0}));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::cached_block_test
