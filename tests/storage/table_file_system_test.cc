#include "storage/rocks/table_file_system.h"

#include <csignal>
#include <filesystem>

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

namespace quorate {
namespace {

TEST(TableFileSystemTest, InfoLogSurvivesAFullDisk) {
  std::string directory = std::filesystem::temp_directory_path() / "quorate-info-log-XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };

  const auto environment =
      make_database_environment(std::make_shared<BackgroundIo>(DiskStorageOptions{}));
  std::shared_ptr<rocksdb::Logger> logger;
  ASSERT_TRUE(environment->NewLogger(directory + "/LOG", &logger).ok());

  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const rlimit limit{.rlim_cur = 10, .rlim_max = original_limit.rlim_max};
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  for (int line_index = 0; line_index < 3; ++line_index) {
    rocksdb::Error(logger, "line_index=%d", line_index);
    logger->Flush();
  }
  setrlimit(RLIMIT_FSIZE, &original_limit);
  std::signal(SIGXFSZ, original_handler);

  rocksdb::Error(logger, "the disk has room again");
  logger->Flush();
  EXPECT_GT(std::filesystem::file_size(directory + "/LOG"), limit.rlim_cur);
}

}  // namespace
}  // namespace quorate
