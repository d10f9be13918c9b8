# Entry points. CMakePresets.json holds the build settings.

JOBS ?= $(shell nproc)
# test, asan or tsan
PRESET ?= test
# The nodes of a cluster test need idle processors, or they suspect each other.
PYTEST_JOBS ?= $(shell echo $$(( ($(JOBS) * 3 + 1) / 4 )))
PYTEST_ARGUMENTS ?=

# Lets checkouts in different directories share the compiler cache.
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := 1

.PHONY: build demo configure test-programs test lint package clean build-packages test-packages

build: build-packages
	cmake --preset release --log-level=WARNING
	cmake --build build/release --parallel $(JOBS)

demo: build
	tools/demo build/release

configure: test-packages
	cmake --preset $(PRESET) --log-level=WARNING

# Without the sync, the writeback of the build would delay the syncs of the nodes under test.
test-programs: configure
	cmake --build build/$(PRESET) --parallel $(JOBS)
	sync --file-system build

test: test-programs
	ctest --test-dir build/$(PRESET) --parallel $(JOBS) --output-on-failure --progress
	QUORATE_BINARY_DIRECTORY=build/$(PRESET) /usr/bin/python3 -m pytest -q --durations=10 \
	  --numprocesses=$(PYTEST_JOBS) --dist=loadgroup $(PYTEST_ARGUMENTS)

# Also needs ruff, which Debian 12 does not package.
lint: configure
	JOBS=$(JOBS) tools/lint

package: build
	cd build/release && cpack -G DEB && mv quorate_*.deb ..

clean:
	rm -rf build

build-packages:
	tools/install-packages packaging/build-packages.txt

test-packages:
	tools/install-packages packaging/build-packages.txt packaging/test-packages.txt
