#include "storage/directory_remover.h"

#include <fstream>

#include <gtest/gtest.h>
#include <unistd.h>

namespace quorate {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t file_size = std::uintmax_t{32} << 20U;

class DirectoryRemoverTest : public testing::Test {
 protected:
  DirectoryRemoverTest() {
    fs::create_directories(directory);
    create_sparse_file(shared_path);
    fs::create_hard_link(shared_path, directory / "a-shared");
  }
  ~DirectoryRemoverTest() override { fs::remove_all(parent); }

  static void create_sparse_file(const fs::path& path) {
    std::ofstream(path).close();
    fs::resize_file(path, file_size);
  }

  const fs::path parent = fs::path(testing::TempDir()) / ("remover-" + std::to_string(getpid()));
  const fs::path directory = parent / "removed";
  const fs::path shared_path = parent / "shared";
};

TEST_F(DirectoryRemoverTest, RemovesOnlyLinksAtOnce) {
  DirectoryRemover remover;
  remover.remove_directory(directory);
  EXPECT_FALSE(fs::exists(directory));
  EXPECT_EQ(fs::file_size(shared_path), file_size);
}

TEST_F(DirectoryRemoverTest, NeverShrinksAFileWithAnotherLink) {
  create_sparse_file(directory / "unshared");
  fs::create_symlink(shared_path, directory / "symbolic");
  DirectoryRemover remover;
  remover.remove_directory(directory);
  while (fs::exists(directory)) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_EQ(fs::file_size(shared_path), file_size);
}

TEST_F(DirectoryRemoverTest, FinishesWhenDestroyed) {
  create_sparse_file(directory / "unshared");
  DirectoryRemover().remove_directory(directory);
  EXPECT_FALSE(fs::exists(directory));
}

}  // namespace
}  // namespace quorate
