/* A guest has no terminal. The C library's own header does not compile, so this takes its place. */
#pragma once
