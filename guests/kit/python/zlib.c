/* Gives zlib pointers that have no sources.
 *
 * Every load in zlib's inner functions is followed, so what they unpack also gets the sources of
 * their pointers. CPython's allocator gives a pointer those of earlier requests, by their sizes. */
#include <stdint.h>
#include <zlib.h>

#include "../linux/musl/entries.h"

#define CLEAN(place) ((place) = (typeof(place))__kit_untainted((uintptr_t)(place)))

static void *allocate(void *given, uInt count, uInt size) {
    z_stream *stream = given;
    void *block = stream->zalloc(stream->opaque, count, size);
    return CLEAN(block);
}

static void release(void *given, void *block) {
    z_stream *stream = given;
    stream->zfree(stream->opaque, block);
}

/* CPython always gives a stream its allocator. Those are put back after the call. */
#define WRAP(name, parameters, ...)                                                                \
    int __real_##name parameters;                                                                  \
    int __wrap_##name parameters {                                                                 \
        z_stream given = *CLEAN(stream);                                                           \
        CLEAN(stream->next_in), CLEAN(stream->avail_in);                                           \
        CLEAN(stream->next_out), CLEAN(stream->avail_out);                                         \
        stream->zalloc = allocate, stream->zfree = release, stream->opaque = &given;               \
        int result = __real_##name(stream, __VA_ARGS__);                                           \
        stream->zalloc = given.zalloc, stream->zfree = given.zfree, stream->opaque = given.opaque; \
        return result;                                                                             \
    }

WRAP(inflateInit2_, (z_stream * stream, int bits, const char *version, int size), bits, version,
     size)
WRAP(inflate, (z_stream * stream, int flush), flush)
WRAP(deflateInit2_,
     (z_stream * stream, int level, int method, int bits, int memory, int strategy,
      const char *version, int size),
     level, method, bits, memory, strategy, version, size)
WRAP(deflateInit_, (z_stream * stream, int level, const char *version, int size), level, version,
     size)
WRAP(deflate, (z_stream * stream, int flush), flush)
