# Every target creates .venv on first use. It needs Python 3.11 or later, a C compiler and the OpenSSL 3 headers.
PYTHON ?= python3
# One pytest worker per 2 cores, because the cluster tests start many processes each. A fault scenario needs 4 cores.
TEST_WORKER_COUNT ?= $(shell cores=$$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN); echo $$((cores < 2 ? 1 : cores / 2)))
# These start no cluster, so each needs one core.
SINGLE_PROCESS_TESTS := $(addprefix tests/,circuits coding corruption fields lloyd mpc planning simulation slices)
# These use a virtual clock, so they can run in the CPU time that the cluster tests leave idle.
AUDIT_TESTS := tests/masks/test_privacy.py $(filter-out %/test_plaintext.py,$(wildcard tests/privacy/test_*.py))
AUDIT_TESTS += $(filter-out %/test_processes.py,$(wildcard $(addprefix tests/,$(addsuffix /test_*.py,starts transfers))))
PYTEST_ARGUMENTS ?=

BIN := .venv/bin
PYTEST = $(BIN)/python -m pytest --dist worksteal -m "$(TEST_MARKERS)" $(PYTEST_ARGUMENTS)
PIP_INSTALL := $(BIN)/python -m pip install --quiet --disable-pip-version-check
DEPENDENCIES_STAMP := .venv/dependencies.stamp
# Outside .venv, because the native modules are built in the source tree.
PACKAGE_STAMP := build/package.stamp
OPENSSL_PREFIX := .tools/openssl
OPENSSL_STAMP := $(OPENSSL_PREFIX)/LICENSE.OpenSSL.txt
# With micromamba, `install` links the wheel's OpenSSL, which is faster than 3.0. An empty value selects the host's.
STATIC_OPENSSL_PREFIX ?= $(if $(shell command -v micromamba),$(OPENSSL_PREFIX))

.PHONY: install wheel demo test test-all test-fast lint

install: $(PACKAGE_STAMP)

wheel: $(DEPENDENCIES_STAMP) $(OPENSSL_STAMP)
	scripts/build-wheel $(OPENSSL_PREFIX) dist

demo: install
	$(BIN)/coded-kmeans demo

test-fast: TEST_MARKERS := not slow
test: TEST_MARKERS := not large
test-all: TEST_MARKERS :=

# With PYTHONDONTWRITEBYTECODE set, every process that a test starts would compile the package again.
test test-all: install
	$(BIN)/python -m compileall -q src
	scripts/install-etcd
	scripts/install-promtool
	status=0; \
	$(PYTEST) --numprocesses $$((2 * $(TEST_WORKER_COUNT))) $(SINGLE_PROCESS_TESTS) || status=1; \
	nice -n 19 $(PYTEST) --numprocesses $$((2 * $(TEST_WORKER_COUNT))) $(AUDIT_TESTS) > build/audits.log 2>&1 & audit_pid=$$!; \
	trap 'kill $$audit_pid; exit 130' INT; \
	$(PYTEST) --numprocesses $(TEST_WORKER_COUNT) $(addprefix --ignore=,$(SINGLE_PROCESS_TESTS) $(AUDIT_TESTS) tests/faults) || status=1; \
	wait $$audit_pid || status=1; \
	trap - INT; \
	cat build/audits.log; \
	$(PYTEST) --numprocesses $$((($(TEST_WORKER_COUNT) + 1) / 2)) tests/faults && exit $$status

# Few of these tests start a cluster, so each pytest worker gets one core.
test-fast: install
	$(BIN)/python -m compileall -q src
	scripts/install-etcd
	$(PYTEST) --numprocesses $$((2 * $(TEST_WORKER_COUNT)))

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

$(DEPENDENCIES_STAMP): requirements.lock
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or sys.exit("Python 3.11 or later is required: run make PYTHON=/path/to/python3.11")'
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(PIP_INSTALL) --requirement requirements.lock
	@touch $@

$(OPENSSL_STAMP): scripts/install-openssl
	scripts/install-openssl "$(CURDIR)/$(OPENSSL_PREFIX)"

$(PACKAGE_STAMP): $(filter $(OPENSSL_STAMP),$(STATIC_OPENSSL_PREFIX)/LICENSE.OpenSSL.txt)
$(PACKAGE_STAMP): $(DEPENDENCIES_STAMP) pyproject.toml $(wildcard setup.py) $(shell find src -name '*.[ch]')
	STATIC_OPENSSL_PREFIX="$(STATIC_OPENSSL_PREFIX)" $(PIP_INSTALL) --no-deps --editable .
	@mkdir -p $(@D) && touch $@
