# Builds the libtorrent rival's programs into OUT. "make lint" needs cppcheck.
OUT ?= ../../bin/libtorrent
FLAGS := -std=c++17 -O2 -pthread -Wall -Wextra -Werror
LIBS = $(shell pkg-config --cflags --libs libtorrent-rasterbar)

all: $(OUT)/plugin $(OUT)/seed $(OUT)/maketorrent

$(OUT)/plugin: FLAGS += -shared -fPIC

$(OUT)/%: src/%.cpp $(wildcard src/*.hpp) Makefile
	mkdir -p $(OUT)
	$(CXX) $(FLAGS) -o $@ $< $(LIBS)

# An unknown macro makes cppcheck skip a file, and it says so only if "style" is enabled.
lint:
	cppcheck --quiet --error-exitcode=1 --std=c++17 --library=posix --enable=style '-DNBDKIT_REGISTER_PLUGIN(p)=' src

.PHONY: all lint
