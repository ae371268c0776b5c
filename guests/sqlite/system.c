/* What SQLite asks of an operating system, for a machine with a clock and random bytes but no files. */
#include <contrail.h>
#include <sqlite3.h>

/* SQLite counts milliseconds from the start of the Julian period. */
#define JULIAN_MILLISECONDS_AT_1970 210866760000000LL

#pragma GCC diagnostic ignored "-Wunused-parameter"

static int open_file(sqlite3_vfs *system, const char *name, sqlite3_file *file, int flags,
                     int *given_flags) {
    file->pMethods = 0;
    return SQLITE_CANTOPEN;
}

static int full_path(sqlite3_vfs *system, const char *name, int capacity, char *path) {
    return SQLITE_CANTOPEN;
}

static int random_bytes(sqlite3_vfs *system, int length, char *bytes) {
    contrail_random(bytes, length);
    return length;
}

static int current_time(sqlite3_vfs *system, sqlite3_int64 *milliseconds) {
    *milliseconds = JULIAN_MILLISECONDS_AT_1970 + contrail_clock() / 1000000;
    return SQLITE_OK;
}

int sqlite3_os_init(void) {
    static sqlite3_vfs system = {
        .iVersion = 2,
        .szOsFile = sizeof(sqlite3_file),
        .mxPathname = 256,
        .zName = "contrail",
        .xOpen = open_file,
        .xFullPathname = full_path,
        .xRandomness = random_bytes,
        .xCurrentTimeInt64 = current_time,
    };
    return sqlite3_vfs_register(&system, 1);
}

int sqlite3_os_end(void) {
    return SQLITE_OK;
}
