/* Threads, timers and signals, as on Linux. */
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <unistd.h>

enum { WORKERS = 8, TURNS = 400, MILLISECOND = 1000000 };

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static _Thread_local intptr_t own_turns = 100;
static atomic_int flag;
static volatile sig_atomic_t last_signal;
static sem_t done;
static int turn, ends[2];

static void *take_turns(void *number) {
    pthread_mutex_lock(&lock);
    while (turn < TURNS) {
        if (turn % WORKERS != (intptr_t)number) {
            pthread_cond_wait(&changed, &lock);
            continue;
        }
        turn++;
        own_turns++;
        pthread_cond_broadcast(&changed);
    }
    pthread_mutex_unlock(&lock);
    return (void *)own_turns;
}

static void *finish(void *unused) {
    flag++;
    sem_post(&done);
    return unused;
}

static void *read_forever(void *unused) {
    for (char byte;;) read(ends[0], &byte, 1);
    return unused;
}

static void *write_much(void *unused) {
    static char bytes[1 << 20];
    assert(write(ends[1], bytes, sizeof bytes) == sizeof bytes && close(ends[1]) == 0);
    return unused;
}

static void note(int signal) {
    last_signal = signal;
}

static void post(union sigval value) {
    sem_post(value.sival_ptr);
}

static int64_t now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000 + time.tv_nsec;
}

static void check_threads(void) {
    pthread_t threads[WORKERS], other;
    void *result;
    for (intptr_t i = 0; i < WORKERS; i++) pthread_create(&threads[i], NULL, take_turns, (void *)i);
    for (int i = 0; i < WORKERS; i++)
        assert(pthread_join(threads[i], &result) == 0 && (intptr_t)result == 100 + TURNS / WORKERS);

    pthread_create(&other, NULL, finish, NULL);
    pthread_detach(other);
    while (!flag) continue;
    sem_wait(&done);

    assert(pipe(ends) == 0);
    pthread_create(&other, NULL, read_forever, NULL);
    usleep(1000);
    assert(!pthread_cancel(other) && !pthread_join(other, &result) && result == PTHREAD_CANCELED);
    pthread_create(&other, NULL, write_much, NULL);
    char piece[5000];
    long total = 0, count;
    while ((count = read(ends[0], piece, sizeof piece)) > 0) total += count;
    assert(total == 1 << 20 && pthread_join(other, NULL) == 0);
}

static void check_epoll(void) {
    int set = epoll_create1(0), counter = eventfd(0, EFD_NONBLOCK);
    struct epoll_event event = {EPOLLIN | EPOLLET, {.u32 = 7}}, ready[4];
    uint64_t count;
    assert(epoll_ctl(set, EPOLL_CTL_ADD, counter, &event) == 0 &&
           epoll_wait(set, ready, 4, 5) == 0);
    assert(eventfd_write(counter, 2) == 0 && eventfd_write(counter, 3) == 0);
    assert(epoll_wait(set, ready, 4, -1) == 1 && ready[0].data.u32 == 7);
    assert(epoll_wait(set, ready, 4, 0) == 0);
    event.events = EPOLLIN;
    assert(epoll_ctl(set, EPOLL_CTL_MOD, counter, &event) == 0);
    assert(epoll_wait(set, ready, 4, 0) == 1 && epoll_wait(set, ready, 4, 0) == 1);
    assert(eventfd_read(counter, &count) == 0 && count == 5);
    assert(eventfd_read(counter, &count) < 0 && errno == EAGAIN);

    int timer = timerfd_create(CLOCK_MONOTONIC, 0);
    int64_t began = now();
    struct timespec span = {.tv_nsec = 10 * MILLISECOND};
    timerfd_settime(timer, 0, &(struct itimerspec){span, span}, NULL);
    event = (struct epoll_event){EPOLLIN | EPOLLONESHOT, {.u32 = 8}};
    epoll_ctl(set, EPOLL_CTL_ADD, timer, &event);
    assert(epoll_wait(set, ready, 4, -1) == 1 && ready[0].data.u32 == 8);
    assert(epoll_wait(set, ready, 4, 30) == 0 && now() - began >= 40 * MILLISECOND);
    assert(read(timer, &count, sizeof count) == sizeof count && count >= 3);
    assert(close(timer) == 0 && close(set) == 0 && close(counter) == 0);
}

static void check_signals(void) {
    sigset_t alarms, none;
    sigemptyset(&alarms);
    sigaddset(&alarms, SIGALRM);
    sigprocmask(SIG_BLOCK, &alarms, &none);
    signal(SIGALRM, note);
    setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 5000}, NULL);
    assert(sigsuspend(&none) < 0 && errno == EINTR && last_signal == SIGALRM);
    int taken;
    assert(kill(getpid(), SIGALRM) == 0 && sigwait(&alarms, &taken) == 0 && taken == SIGALRM);

    timer_t timer;
    struct sigevent how = {.sigev_notify = SIGEV_THREAD, .sigev_value.sival_ptr = &done};
    how.sigev_notify_function = post;
    assert(timer_create(CLOCK_MONOTONIC, &how, &timer) == 0);
    timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = MILLISECOND}, NULL);
    assert(sem_wait(&done) == 0);
    assert(sem_timedwait(&done, &(struct timespec){.tv_sec = 1}) < 0 && errno == ETIMEDOUT);
}

int main(void) {
    sem_init(&done, 0, 0);
    check_threads();
    check_epoll();
    check_signals();
    int readings = 0;
    for (int64_t began = now(); now() - began < 20 * MILLISECOND;) readings++;
    printf("all is well\n%d\n", readings);
}
