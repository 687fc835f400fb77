# A thin front for the CMake presets and the scripts.
JOBS ?= $(shell nproc)
# Each test worker runs clusters of its own, on 1,000 ports of its own.
TEST_WORKERS ?= $(shell echo $$(( $(JOBS) >= 32 ? 6 : $(JOBS) >= 16 ? 2 : 1 )))
# The fault scenarios judge timeouts, so no other tests run beside them.
FAULT_WORKERS ?= $(shell echo $$(( $(JOBS) >= 32 ? 4 : $(JOBS) >= 16 ? 2 : 1 )))
CLUSTER_DIRECTORY ?= build/cluster
BASE_PORT ?= 3306
TRAINING_PORT ?= 7900

MARKETPLACE_OPTIONS = --ledger $(CLUSTER_DIRECTORY)/ledger \
  --hosts $(shell seq -s , -f 127.0.0.1:%.0f $(BASE_PORT) $$(( $(BASE_PORT) + 2 )))

.PHONY: build optimized run test test-fast sanitize lint package configure

build: configure
	cmake --build build/release -j $(JOBS) --target twinleaf twinleaf-bench

optimized: configure
	scripts/build-optimized $(JOBS) $(TRAINING_PORT)

run: build
	build/release/twinleaf cluster start --dir $(CLUSTER_DIRECTORY) --base-port $(BASE_PORT)
	build/release/twinleaf-bench marketplace load $(MARKETPLACE_OPTIONS)
	build/release/twinleaf-bench marketplace run $(MARKETPLACE_OPTIONS) --duration 5
	build/release/twinleaf-bench marketplace verify $(MARKETPLACE_OPTIONS)
	@echo "Connect: mysql -h 127.0.0.1 -P $(BASE_PORT) -u root marketplace"
	@echo "Stop:    build/release/twinleaf cluster stop --dir $(CLUSTER_DIRECTORY)"

# The unit tests, SQL scripts and simulations, which start no server process.
test-fast: configure
	cmake --build build/release -j $(JOBS)
	ctest --test-dir build/release -j $(JOBS) --output-on-failure

# Debian's npm conflicts with other vendors' Node.js packages, which include their own.
test: test-fast
	scripts/install-packages scripts/packages.txt
	command -v npm || echo npm | scripts/install-packages /dev/stdin
	PATH="$(CURDIR)/build/tools/bin:$$PATH" /usr/bin/python3 -m pytest -q -n $(TEST_WORKERS) --dist loadfile \
	  --ignore tests/faults/test_faults.py
	PATH="$(CURDIR)/build/tools/bin:$$PATH" flock build/idle-machine.lock \
	  /usr/bin/python3 -m pytest -q -n $(FAULT_WORKERS) tests/faults/test_faults.py

sanitize:
	scripts/install-packages scripts/build-packages.txt
	scripts/run-sanitizers $(JOBS)

lint:
	scripts/install-packages scripts/build-packages.txt
	scripts/install-packages scripts/packages.txt
	scripts/install-tools ruff
	/usr/bin/python3 scripts/check_documents.py
	JOBS=$(JOBS) scripts/lint

package: build
	cpack --config build/release/CPackConfig.cmake -B build/package

configure:
	scripts/install-packages scripts/build-packages.txt
	cmake --preset release --log-level=WARNING
