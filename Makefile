# Entry points. CMakePresets.json holds the build settings.

JOBS ?= $(shell nproc)
# test, asan or tsan
PRESET ?= test
# One cluster test keeps several processors busy.
PYTEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 3) / 4 )))
# For the tests that are marked mostly_idle.
IDLE_TEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 1) / 2 )))
PYTEST_ARGUMENTS ?=
PYTEST = QUORATE_BINARY_DIRECTORY=build/$(PRESET) /usr/bin/python3 -m pytest -q $(PYTEST_ARGUMENTS)

# Lets checkouts in different directories share the compiler cache.
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := 1

.PHONY: build demo configure test lint package clean build-packages test-packages

build: build-packages
	cmake --preset release --log-level=WARNING
	cmake --build build/release --parallel $(JOBS)

demo: build
	tools/demo build/release

configure: test-packages
	cmake --preset $(PRESET) --log-level=WARNING

# Without the sync, the writeback of the build would delay the syncs of the nodes under test.
test: configure
	cmake --build build/$(PRESET) --parallel $(JOBS)
	sync --file-system build
	ctest --test-dir build/$(PRESET) --parallel $(JOBS) --output-on-failure --progress
	$(PYTEST) -n $(PYTEST_JOBS) -k 'not mostly_idle'
	$(PYTEST) -n $(IDLE_TEST_JOBS) -k mostly_idle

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
