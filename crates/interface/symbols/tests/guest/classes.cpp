// Inherited fields, and a class that is described only beside its constructor. It is compiled, and never run.
#include "till.h"

struct Buyer { int id = 1, rank = 2; };
struct Seller { int id = 3; };
struct Deal : Buyer, Seller { int rank = 4; } deal;

struct Named { int name; };
struct Shop : virtual Named { int stock; } shop;

struct Branded : virtual Named { short name; };
struct Chain : Branded, Shop {} chain;

struct Agent : Seller { static int id; } agent;
int Agent::id;

namespace old { struct Buyer : ::Seller {}; }
struct Merger : Buyer, old::Buyer {} merger;

struct Resale : Deal { using Buyer::rank; } resale;
struct Unbranded : Branded { using Named::name; } unbranded;
struct Outlet : Branded, Shop { using Named::name; } outlet;

Till till;

extern "C" void _start()
{
    static void *const all[] = {&deal, &shop, &till, &chain, &agent, &merger, &resale,
                                &unbranded, &outlet};
    __asm__ volatile("ecall" : : "r"(all) : "memory");
}
