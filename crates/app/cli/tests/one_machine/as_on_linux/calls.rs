//! A call or an option does what Linux does, or fails and is named.

use std::io::Write;

use super::{Program, Service, check, check_alone};
use crate::programs::texts;

#[test]
fn flock_admits_one_writer_or_many_readers() {
    let source = r#"static volatile int total;
        static int open_lock(void) { return open("lock", O_RDWR | O_CREAT, 0600); }
        static void *add(void *unused) {
            for (int i = 0, lock = open_lock(); i < 20; i++, flock(lock, LOCK_UN)) {
                flock(lock, LOCK_EX);
                int before = total;
                usleep(1000);
                total = before + 1;
            }
            return NULL;
        }
        static void run(void) {
            int one = open_lock(), copy = dup(one), other = open_lock();
            flock(one, LOCK_SH);
            report(flock(other, LOCK_SH | LOCK_NB));
            close(one);
            report(flock(other, LOCK_EX | LOCK_NB));
            close(copy);
            report(flock(other, LOCK_EX | LOCK_NB));
            report(flock(open_lock(), LOCK_SH | LOCK_NB));
            close(other);
            pthread_t thread;
            pthread_create(&thread, NULL, add, NULL), add(NULL), pthread_join(thread, NULL);
            report(total);
        }"#;
    check_alone(source, &["0", "EAGAIN", "0", "EAGAIN", "40"]);
}

#[test]
fn only_private_pages_are_cleared_when_they_are_not_needed() {
    let source = "static void try(int kind) {
            volatile int *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, kind | MAP_ANON, -1, 0);
            *page = 1;
            madvise((void *)page, 4096, MADV_DONTNEED);
            report(*page);
        }
        static void run(void) { try(MAP_SHARED), try(MAP_PRIVATE); }";
    check_alone(source, &["1", "0"]);
}

#[test]
fn recv_can_discard_and_can_peek_at_all_that_it_waits_for() {
    let source = r#"static void run(void) {
        int client = next_client();
        report(recv(client, block, 2, MSG_TRUNC));
        say("[%s]", block);
        struct iovec parts[] = {{block, 2}, {block + 2, 2}};
        recvmsg(client, &(struct msghdr){.msg_iov = parts, .msg_iovlen = 2}, MSG_PEEK | MSG_WAITALL);
        say("[%s]", block);
        report(recv(client, NULL, 100, MSG_TRUNC));
    }"#;
    let peers = |service: &mut Service| {
        let mut client = service.client(b"abc");
        service.hear(2);
        client.write_all(b"def").unwrap();
        service.hear(2);
    };
    check(source, peers, &["2", "[]", "[cdef]", "4"]);
}

#[test]
fn a_loop_that_tries_a_lock_lets_its_holder_run() {
    let source = r#"static pthread_mutex_t plain, checked, guard;
        static pthread_rwlock_t written, wanted;
        static pthread_spinlock_t spin;
        static sem_t semaphore;
        static int is_done;
        static void *contend(void *unused) {
            while (pthread_mutex_trylock(&plain)) continue;
            while (pthread_mutex_trylock(&checked)) continue;
            while (pthread_rwlock_tryrdlock(&written)) continue;
            while (pthread_rwlock_trywrlock(&wanted)) continue;
            while (pthread_spin_trylock(&spin)) continue;
            while (sem_trywait(&semaphore)) continue;
            for (int seen = 0; !seen; pthread_mutex_unlock(&guard))
                pthread_mutex_lock(&guard), seen = is_done;
            usleep(1000);
            return NULL;
        }
        static void run(void) {
            pthread_t thread;
            pthread_mutexattr_t kind = {0};
            pthread_mutexattr_settype(&kind, PTHREAD_MUTEX_ERRORCHECK);
            pthread_mutex_init(&checked, &kind), pthread_spin_init(&spin, 0);
            pthread_mutex_lock(&plain), pthread_mutex_lock(&checked), pthread_spin_lock(&spin);
            pthread_rwlock_wrlock(&written), pthread_rwlock_rdlock(&wanted);
            sem_init(&semaphore, 0, 0);
            pthread_create(&thread, NULL, contend, NULL);
            usleep(10000), pthread_mutex_unlock(&plain);
            usleep(10000), pthread_mutex_unlock(&checked);
            usleep(10000), pthread_rwlock_unlock(&written);
            usleep(10000), pthread_rwlock_unlock(&wanted);
            usleep(10000), pthread_spin_unlock(&spin);
            usleep(10000), sem_post(&semaphore);
            usleep(10000), pthread_mutex_lock(&guard), is_done = 1, pthread_mutex_unlock(&guard);
            while (pthread_tryjoin_np(thread, NULL)) continue;
            close(next_client());
        }"#;
    let peers = |service: &mut Service| service.read_to_end(&service.client(b""));
    check(source, peers, &["0 bytes, and a clean end"]);
}

#[test]
fn a_socket_dials_from_the_address_that_it_is_bound_to() {
    let source = "static void run(void) {
        int fd = socket(AF_INET, SOCK_STREAM, 0);
        report(bind(fd, (void *)&own_address, sizeof own_address));
        struct sockaddr_in from = {AF_INET, 0, {htonl(INADDR_LOOPBACK + 4)}};
        report(bind(fd, (void *)&from, sizeof from));
        connect_to_backend(fd);
    }";
    let peers = |service: &mut Service| {
        service.hear(2);
        service.seen.push(service.dialled().peer_addr().unwrap().ip().to_string());
    };
    check(source, peers, &["EADDRINUSE", "0", "127.0.0.5"]);
}

#[test]
fn keep_alive_reaches_the_hosts_socket() {
    let source = "static void run(void) {
        SET(listener, SOL_SOCKET, SO_KEEPALIVE, int, 1);
        report(SET(listener, SOL_TCP, TCP_KEEPIDLE, int, 0));
        int is_on;
        getsockopt(next_client(), SOL_SOCKET, SO_KEEPALIVE, &is_on, &(socklen_t){sizeof is_on});
        report(is_on);
        pause();
    }";
    let peers = |service: &mut Service| {
        service.hear(1);
        let client = service.client(b"");
        service.hear(1);
        let [own, peer] = [service.address, client.local_addr().unwrap()].map(|it| it.port());
        let ends = format!("0100007F:{own:04X} 0100007F:{peer:04X}");
        // A listing can pass over a socket while others come and go.
        let timer = std::iter::repeat_n("/proc/net/tcp", 100).find_map(|path| {
            let sockets = std::fs::read_to_string(path).unwrap();
            let line = sockets.lines().find(|line| line.contains(&ends))?;
            Some(format!("timer {}", &line.split_whitespace().nth(5)?[..2]))
        });
        service.seen.extend(timer);
    };
    check(source, peers, &["EINVAL", "1", "timer 02"]);
}

#[test]
fn an_option_or_flag_that_the_kit_lacks_fails_and_is_named() {
    let program = Program::build(
        r#"static void run(void) {
            report(SET(listener, SOL_SOCKET, SO_RCVLOWAT, int, 8));
            report(send(dial_backend(), "!", 1, MSG_OOB) < 0);
        }"#,
    );
    let mut service = program.recorded();
    service.hear(2);
    assert_eq!(service.seen, ["ENOPROTOOPT", "1"]);
    service.await_message("tried socket option 18 of level 1,");
    service.await_message("tried MSG_OOB,");
}

#[test]
fn getrandom_fills_its_buffer() {
    let source = "static void run(void) {
        report(getrandom(block, 16, 0));
        report(getentropy(block + 16, 16));
        report(memcmp(block, block + 16, 16) && memcmp(block + 16, block + 32, 16));
    }";
    check_alone(source, &["16", "0", "1"]);
}

#[test]
fn a_pipe_whose_other_end_is_closed_has_its_own_events() {
    let source = "static void run(void) {
        int ends[2];
        pipe(ends), write(ends[1], block, 1), close(ends[1]);
        report(await_events(ends[0], POLLIN) == (POLLIN | POLLHUP));
        read(ends[0], block, 1);
        report(await_events(ends[0], POLLIN) == POLLHUP);
        pipe(ends), close(ends[0]);
        report(await_events(ends[1], POLLIN | POLLOUT) == (POLLOUT | POLLERR));
    }";
    check_alone(source, &["1"; 3]);
}

#[test]
fn real_time_signals_are_queued_and_others_are_not() {
    let source = "static volatile int count, sum;
        static void note(int signal, siginfo_t *cause, void *unused) {
            count++;
            if (cause->si_code == SI_TIMER) sum += cause->si_value.sival_int;
        }
        static void send_thrice(int signal, int by_timers) {
            sigset_t all, before;
            sigfillset(&all), sigprocmask(SIG_BLOCK, &all, &before);
            sigaction(signal, &(struct sigaction){.sa_sigaction = note, .sa_flags = SA_SIGINFO}, 0);
            for (int value = 1; value <= 100; value *= 10) {
                timer_t timer;
                struct sigevent how = {.sigev_signo = signal, .sigev_value.sival_int = value};
                timer_create(CLOCK_MONOTONIC, &how, &timer);
                if (by_timers) timer_settime(timer, 0, &(struct itimerspec){{0}, {0, 1}}, NULL);
                else raise(signal);
            }
            usleep(20000), count = 0;
            sigprocmask(SIG_SETMASK, &before, NULL);
            for (int turn = 0; by_timers && count < 3 && turn < 1000; turn++) usleep(10000);
            report(count);
        }
        static void run(void) {
            send_thrice(SIGUSR1, 0), send_thrice(SIGRTMIN + 1, 0), send_thrice(SIGRTMIN + 1, 1);
            report(sum);
        }";
    check_alone(source, &["1", "3", "3", "111"]);
}

#[test]
fn select_leaves_the_time_that_is_left() {
    let source = "static void run(void) {
        struct timeval left = {0, 1000};
        report(select(0, NULL, NULL, NULL, &left) + left.tv_usec);
        left.tv_sec = 600;
        signal(SIGALRM, do_nothing), ualarm(10000, 10000);
        report(select(0, NULL, NULL, NULL, &left));
        report(left.tv_sec > 0 && left.tv_sec < 600);
    }";
    check_alone(source, &["0", "EINTR", "1"]);
}

#[test]
fn the_limit_of_descriptors_holds() {
    let source = "static void run(void) {
        setrlimit(RLIMIT_NOFILE, &(struct rlimit){20, 20});
        report(fcntl(0, F_DUPFD, 19));
        report(fcntl(0, F_DUPFD, 19));
        report(fsync(-1));
    }";
    check_alone(source, &["19", "EMFILE", "EBADF"]);
}

#[test]
fn a_client_keeps_its_place_when_accept_finds_no_descriptor() {
    let source = r#"static void run(void) {
        setrlimit(RLIMIT_NOFILE, &(struct rlimit){20, 20});
        while (dup(0) >= 0) continue;
        await_events(listener, POLLIN);
        report(next_client());
        close(19);
        write(next_client(), "!", 1);
    }"#;
    let peers = |service: &mut super::Service| {
        service.read_to_end(&service.client(b""));
        service.hear(1);
    };
    super::check(source, peers, &["1 bytes, and a clean end", "EMFILE"]);
}

#[test]
fn the_size_of_one_block_or_read_is_no_source_of_later_addresses_or_counts() {
    let Program { folder } = Program::build(
        r#"static void *volatile kept;
        static void run(void) {
            int ends[2];
            pipe(ends), write(ends[1], block, 50000);
            for (long size; scanf("%ld", &size) == 1;) {
                kept = malloc(size), kept = realloc(calloc(size, 1), 2 * size);
                kept = aligned_alloc(64, size);
                char *pages = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANON, -1, 0);
                munmap(mremap(pages, size, 3 * size, MREMAP_MAYMOVE), size);
                read(ends[0], block, size % 1000);
            }
            for (long size = 10; size < 5000000; size += size / 4) say("%p", malloc(size));
            report(read(ends[0], block, 50000));
        }"#,
    );
    folder.ok("echo 24 1000 5000 70000 777001 | contrail record guest.elf --stdio --out rec -- 1");
    assert!(texts(&folder, "--outputs --channel 1").ends_with("\n49975\n"));
    for policy in ["data", "table"] {
        let sources = r#""sources": [{"channels": [0, 0]}], "grain": "event""#;
        folder.write("q.json", format!(r#"{{{sources}, "policy": "{policy}"}}"#));
        assert_eq!(folder.ok("contrail query rec --spec q.json"), "", "under {policy}");
    }
}
