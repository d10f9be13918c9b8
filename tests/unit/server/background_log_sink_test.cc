#include "server/background_log_sink.h"

#include <array>
#include <cstdio>

#include <fcntl.h>
#include <gtest/gtest.h>
#include <spdlog/logger.h>
#include <unistd.h>

namespace quorate {
namespace {

TEST(BackgroundLogSinkTest, FullPipeBlocksNoCallerAndDroppedMessagesAreCounted) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe2(descriptors.data(), O_CLOEXEC), 0);
  spdlog::logger logger("test", BackgroundLogSink::start_sink(descriptors[1]));
  logger.set_pattern("%v");
  constexpr int message_count = 4000;
  const auto make_message = [](int index) { return fmt::format("{:01000}", index); };
  for (int index = 0; index < message_count; ++index) {
    logger.info(make_message(index));
  }

  FILE* const output = fdopen(descriptors[0], "r");
  int report_count = 0;
  std::array<char, 2000> buffer{};
  for (int index = 0; index < message_count;) {
    ASSERT_NE(fgets(buffer.data(), buffer.size(), output), nullptr);
    const std::string line = buffer.data();
    if (line.starts_with("log output was blocked: dropped_message_count=")) {
      index += std::stoi(line.substr(line.find('=') + 1));
      ++report_count;
    } else {
      ASSERT_EQ(line, make_message(index++) + '\n');
    }
  }
  EXPECT_GT(report_count, 0);
  logger.flush();
  fclose(output);
  close(descriptors[1]);
}

}  // namespace
}  // namespace quorate
