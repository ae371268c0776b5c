/* Tells `explain` and `info` which lines of Python the present thread is running.
 *
 * Nothing in the program calls this. Contrail does, in a replay, at any instruction, and then
 * undoes its stores. So it takes no lock and allocates nothing. If it faults, the lines are merely
 * unknown. */
#define Py_BUILD_CORE
#include <Python.h>
#include <internal/pycore_frame.h>

size_t contrail_script_stack(char *buffer, size_t capacity);

static const char *text_of(PyObject *string) {
    return PyUnicode_IS_ASCII(string) ? PyUnicode_DATA(string) : "?";
}

size_t contrail_script_stack(char *buffer, size_t capacity) {
    PyThreadState *thread = PyGILState_GetThisThreadState();
    size_t length = 0;
    for (_PyInterpreterFrame *frame = thread ? thread->cframe->current_frame : NULL; frame;
         frame = frame->previous) {
        PyCodeObject *code = frame->f_code;
        int line = PyCode_Addr2Line(code, _PyInterpreterFrame_LASTI(frame) * sizeof(_Py_CODEUNIT));
        size_t added = snprintf(buffer + length, capacity - length, "%d\t%s\t%s\n", line,
                                text_of(code->co_name), text_of(code->co_filename));
        if (added >= capacity - length) break;
        length += added;
    }
    return length;
}
