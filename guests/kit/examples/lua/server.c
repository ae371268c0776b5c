/* A Lua console over TCP. All clients share one Lua state, and each line is an expression or a
 * statement. A client that is silent for `idle_seconds`, a Lua global, is sent away.
 *
 * Nothing here is particular to Contrail: the same file builds for Linux. */
#include <lauxlib.h>
#include <lualib.h>
#include <netinet/in.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { PORT = 7000, MOST_CLIENTS = 200, LINE_CAPACITY = 4096, TICK_MILLISECONDS = 250 };

static struct client {
    char line[LINE_CAPACITY];
    size_t length;
    time_t last_heard;
} clients[MOST_CLIENTS];

/* The last entry is the listener. */
static struct pollfd sockets[MOST_CLIENTS + 1];
static lua_State *lua;

static void say(int fd, const char *text) {
    char line[LINE_CAPACITY];
    snprintf(line, sizeof line - 1, "%s", text);
    strcat(line, "\n");
    send(fd, line, strlen(line), MSG_NOSIGNAL);
}

static void evaluate(int fd, const char *line) {
    int status = luaL_loadstring(lua, lua_pushfstring(lua, "return tostring((%s))", line));
    if (status != LUA_OK) status = luaL_loadstring(lua, line);
    if (status == LUA_OK) lua_pcall(lua, 0, 1, 0);
    say(fd, lua_isstring(lua, -1) ? lua_tostring(lua, -1) : "ok");
    lua_settop(lua, 0);
}

/* Says whether the client may stay. */
static int serve(int fd, struct client *client) {
    ssize_t count = read(fd, client->line + client->length, LINE_CAPACITY - client->length);
    if (count <= 0) return 0;
    client->length += count;
    client->last_heard = time(NULL);
    for (char *end; (end = memchr(client->line, '\n', client->length));) {
        *end++ = '\0';
        evaluate(fd, client->line);
        client->length -= end - client->line;
        memmove(client->line, end, client->length);
    }
    return client->length < LINE_CAPACITY;
}

static void admit(int fd) {
    for (int i = 0; i < MOST_CLIENTS; i++) {
        if (sockets[i].fd >= 0) continue;
        sockets[i] = (struct pollfd){.fd = fd, .events = POLLIN};
        clients[i].length = 0;
        clients[i].last_heard = time(NULL);
        say(fd, LUA_VERSION);
        return;
    }
    close(fd);
}

static lua_Number idle_seconds(void) {
    lua_Number seconds = lua_getglobal(lua, "idle_seconds") ? lua_tonumber(lua, -1) : 600;
    lua_settop(lua, 0);
    return seconds;
}

int main(void) {
    lua = luaL_newstate();
    luaL_openlibs(lua);
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {
        .sin_family = AF_INET, .sin_port = htons(PORT), .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 64)) {
        perror("cannot listen");
        return 1;
    }
    for (int i = 0; i < MOST_CLIENTS; i++) sockets[i].fd = -1;
    sockets[MOST_CLIENTS] = (struct pollfd){.fd = listener, .events = POLLIN};

    while (poll(sockets, MOST_CLIENTS + 1, TICK_MILLISECONDS) >= 0) {
        lua_Number idle_before = time(NULL) - idle_seconds();
        for (int i = 0; i < MOST_CLIENTS; i++) {
            int fd = sockets[i].fd;
            if (fd < 0) continue;
            if (sockets[i].revents) {
                if (serve(fd, &clients[i])) continue;
            } else {
                if (clients[i].last_heard >= idle_before) continue;
                say(fd, "idle for too long");
            }
            close(fd);
            sockets[i].fd = -1;
        }
        int fd = sockets[MOST_CLIENTS].revents ? accept(listener, NULL, NULL) : -1;
        if (fd >= 0) admit(fd);
    }
    return 0;
}
