#include "storage/file_remover.h"

#include <fstream>

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "common/file_descriptor.h"
#include "support/wait_until.h"

namespace quorate {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t file_size = std::uintmax_t{32} << 20U;

class FileRemoverTest : public testing::Test {
 protected:
  FileRemoverTest() {
    fs::create_directories(directory);
    create_sparse_file(shared_path);
    fs::create_hard_link(shared_path, directory / "a-shared");
  }
  ~FileRemoverTest() override { fs::remove_all(parent); }

  static void create_sparse_file(const fs::path& path) {
    std::ofstream(path).close();
    fs::resize_file(path, file_size);
  }

  const fs::path parent = fs::path(testing::TempDir()) / ("remover-" + std::to_string(getpid()));
  const fs::path directory = parent / "removed";
  const fs::path shared_path = parent / "shared";
};

TEST_F(FileRemoverTest, RemovesTheNamesAtOnce) {
  create_sparse_file(directory / "unshared");
  FileRemover remover(parent, 0);
  remover.remove_directory(directory);
  EXPECT_FALSE(fs::exists(directory));
  EXPECT_EQ(fs::file_size(shared_path), file_size);
}

TEST_F(FileRemoverTest, NeverShrinksAFileWithAnotherLink) {
  create_sparse_file(parent / "unshared");
  fs::create_symlink(shared_path, directory / "symbolic");
  const FileDescriptor unshared(open((parent / "unshared").c_str(), O_RDONLY | O_CLOEXEC));
  FileRemover remover(parent, 0);
  remover.remove_directory(directory);
  // Files are shrunk in the order of their removal.
  remover.remove_file(parent / "unshared");
  ASSERT_TRUE(wait_until([&] {
    return static_cast<std::uintmax_t>(lseek(unshared.get(), 0, SEEK_END)) != file_size;
  }));
  EXPECT_EQ(fs::file_size(shared_path), file_size);
}

TEST(RemovalRateTest, LargeBacklogIsFreedSlowlyUnlessItExceedsTheFreeSpace) {
  constexpr std::uint64_t gigabyte = 1'000'000'000;
  EXPECT_DOUBLE_EQ(choose_removal_rate(6 * gigabyte, 500 * gigabyte), 100e6);
  EXPECT_LT(choose_removal_rate(240 * gigabyte, 500 * gigabyte), 300e6);
  EXPECT_GT(choose_removal_rate(240 * gigabyte, 24 * gigabyte), 2000e6);
}

}  // namespace
}  // namespace quorate
