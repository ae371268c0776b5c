/* A host for Duktape, the JavaScript engine: a large program that was not written for us, with
 * indirect calls, jump tables, a garbage collector and floating point in software.
 *
 * A message on channel 0 is a script to run. Any other is handed to the script's function
 * `handle`, whose result is the reply. */
#include <contrail.h>
#include <duktape.h>
#include <stdlib.h>

enum { SCRIPT_CHANNEL = 0, MESSAGE_LIMIT = 65536 };

int main(void) {
    static char buffer[MESSAGE_LIMIT];
    struct contrail_message message = contrail_recv(buffer, sizeof buffer);
    /* Duktape reads the clock as it starts, and before the first message that stands at 1970. */
    duk_context *context = duk_create_heap_default();
    if (!context) abort();
    for (; message.length > 0; message = contrail_recv(buffer, sizeof buffer)) {
        if (message.channel == SCRIPT_CHANNEL) {
            duk_peval_lstring(context, buffer, message.length);
        } else {
            duk_get_global_string(context, "handle");
            duk_push_lstring(context, buffer, message.length);
            duk_pcall(context, 1);
        }
        /* The stack holds the result or what was thrown, and either makes a fair reply. */
        duk_size_t length;
        const char *reply = duk_safe_to_lstring(context, -1, &length);
        contrail_send(reply, length, message.channel);
        duk_pop(context);
    }
}
