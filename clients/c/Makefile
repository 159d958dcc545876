# make [install] [PREFIX=/usr/local] [DESTDIR=] [BUILD=build] [CC=cc] [PKG_CONFIG=pkg-config]
VERSION := 0.2.0
SONAME := libkeelhaul.so.2
REQUIRES := libcurl >= 7.87, libcjson, libcrypto, zlib

PREFIX ?= /usr/local
BUILD ?= build
PKG_CONFIG ?= pkg-config
CFLAGS ?= -O2 -g -Wall -Wextra

objects := $(patsubst src/%.c,$(BUILD)/%.o,$(wildcard src/*.c))
lib := $(DESTDIR)$(PREFIX)/lib

all: $(BUILD)/libkeelhaul.a $(BUILD)/$(SONAME)

$(BUILD)/%.o: src/%.c src/internal.h keelhaul.h | prepare
	$(CC) -std=c11 -D_XOPEN_SOURCE=700 -D_FILE_OFFSET_BITS=64 -D_TIME_BITS=64 -fPIC -I. \
		$(shell $(PKG_CONFIG) --cflags '$(REQUIRES)') $(CPPFLAGS) $(CFLAGS) -c $< -o $@

$(BUILD)/libkeelhaul.a: $(objects)
	$(AR) rcs $@ $^

$(BUILD)/$(SONAME): $(objects)
	$(CC) -shared -Wl,-soname,$(SONAME) $(CFLAGS) $(LDFLAGS) $^ $(shell $(PKG_CONFIG) --libs '$(REQUIRES)') -o $@

prepare:
	@$(PKG_CONFIG) --print-errors --exists '$(REQUIRES)'
	@mkdir -p $(BUILD)

install: all
	install -D -m 644 -t "$(DESTDIR)$(PREFIX)/include" keelhaul.h
	install -D -m 644 -t "$(lib)" $(BUILD)/libkeelhaul.a $(BUILD)/$(SONAME)
	ln -sf $(SONAME) "$(lib)/libkeelhaul.so"
	install -d "$(lib)/pkgconfig"
	sed 's|@PREFIX@|$(PREFIX)|; s|@VERSION@|$(VERSION)|; s|@REQUIRES@|$(REQUIRES)|' keelhaul.pc.in \
		>"$(lib)/pkgconfig/keelhaul.pc"

clean:
	rm -f $(objects) $(BUILD)/libkeelhaul.a $(BUILD)/$(SONAME)

.PHONY: all prepare install clean
