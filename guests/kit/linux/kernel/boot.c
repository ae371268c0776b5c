/* Sets the kernel up, and starts the C library with what Linux would have put on the stack. */
#include <elf.h>

#include "files.h"
#include "streams.h"
#include "traffic.h"

extern const Elf32_Ehdr __ehdr_start;
/* `cc` makes these of CONTRAIL_ARGUMENTS. */
extern const char *const __kit_default_arguments[] __attribute__((weak));

int main(int count, char **arguments, char **environment);
int __libc_start_main(int (*)(int, char **, char **), int count, char **arguments);
void boot(void);

/* Each holds strings one after another, with their terminators. */
static struct buffer arguments, environment;

void boot_add_arguments(const void *bytes, size_t length) {
    buffer_append(&arguments, bytes, length);
}

void boot_add_environment(const void *bytes, size_t length) {
    buffer_append(&environment, bytes, length);
}

void boot_add_host(const char *line) {
    struct node *hosts = tree_add("/etc/hosts", NODE_REGULAR);
    buffer_append(&hosts->contents, line, strlen(line));
    buffer_append(&hosts->contents, "\n", 1);
}

static void open_standard_streams(void) {
    for (uint32_t channel = 0; channel <= CONTRAIL_STDERR; channel++) {
        struct stream *stream = stream_new(channel == 0 ? O_RDONLY : O_WRONLY);
        stream_attach(stream, channel);
        descriptor_open(&stream->file, 0);
    }
}

static void make_standard_files(void) {
    tree_add("/tmp", NODE_FOLDER)->is_scratch = true;
    tree_add("/dev/null", NODE_NULL);
    tree_add("/dev/zero", NODE_ZERO);
    tree_add("/dev/random", NODE_RANDOM);
    tree_add("/dev/urandom", NODE_RANDOM);
    tree_add("/dev/stdin", NODE_STDIN);
    tree_add("/dev/stdout", NODE_STDOUT);
    tree_add("/dev/stderr", NODE_STDERR);
    boot_add_host("127.0.0.1 localhost");
}

static void add_default_arguments(void) {
    if (arguments.end == 0) boot_add_arguments("guest", sizeof "guest");
    bool has_only_a_name = strnlen(arguments.bytes, arguments.end) + 1 == arguments.end;
    if (!has_only_a_name || !__kit_default_arguments) return;
    for (const char *const *each = __kit_default_arguments; *each; each++)
        boot_add_arguments(*each, strlen(*each) + 1);
}

/* Adds a pointer to each string, and then a null one. Gives the count of strings. */
static int add_pointers(struct buffer *vector, char *strings, size_t length) {
    int count = 0;
    for (char *each = strings; each < strings + length; each += strlen(each) + 1, count++)
        buffer_append(vector, &each, sizeof each);
    buffer_append(vector, &(char *){NULL}, sizeof(char *));
    return count;
}

void boot(void) {
    pages_start();
    open_standard_streams();
    make_standard_files();
    traffic_start();
    add_default_arguments();

    /* Programs that set their title expect the environment right after the arguments. */
    char *strings = object_new(arguments.end + environment.end + 1);
    memcpy(mempcpy(strings, arguments.bytes, arguments.end), environment.bytes, environment.end);
    struct buffer vector = {0};
    int count = add_pointers(&vector, strings, arguments.end);
    add_pointers(&vector, strings + arguments.end, environment.end);
    const Elf32_auxv_t facts[] = {
        {AT_PHDR, {(uintptr_t)&__ehdr_start + __ehdr_start.e_phoff}},
        {AT_PHNUM, {__ehdr_start.e_phnum}},
        {AT_PHENT, {sizeof(Elf32_Phdr)}},
        {AT_PAGESZ, {PAGE_BYTES}},
        {AT_NULL, {0}},
    };
    buffer_append(&vector, facts, sizeof facts);
    __libc_start_main(main, count, (char **)vector.bytes);
}
