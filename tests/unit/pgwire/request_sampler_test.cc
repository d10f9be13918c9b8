#include "pgwire/request_sampler.h"

#include <gtest/gtest.h>

namespace quorate::pgwire {
namespace {

using namespace std::chrono_literals;

TEST(RequestSamplerTest, TimesFewRequestsAtHighRatesAndAllAtLowRates) {
  RequestSampler sampler;
  MonotonicTime time;
  std::uint64_t total_weight = 0;
  const auto count_samples = [&](int request_count, Duration interval) {
    int sample_count = 0;
    for (int index = 0; index < request_count; ++index) {
      time += interval;
      if (sampler.is_sample_due()) {
        total_weight += sampler.begin_sample(time);
        ++sample_count;
      } else {
        sampler.skip_request();
      }
    }
    return sample_count;
  };
  EXPECT_NEAR(count_samples(20'000, 50us), 1000, 500);
  count_samples(200, 2ms);
  EXPECT_EQ(count_samples(100, 2ms), 100);
  EXPECT_EQ(total_weight, 20'300U);
}

}  // namespace
}  // namespace quorate::pgwire
