package io.spongepool.systemtests.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Loads a copy of the client in which each allocation site can throw an OutOfMemoryError, on any thread. A real full heap
 * reaches few of those sites. There is one schedule of failures for the JVM.
 */
public final class AllocationFaults extends ClassLoader {
    /** The methods of the JDK that the client calls and that allocate heap, threads or direct memory. */
    private static final Set<String> ALLOCATING_METHODS = Set.of(
            "allocate",
            "allocateDirect",
            "copyOf",
            "duplicate",
            "ensureCapacity",
            "getFileStore",
            "iterator",
            "map",
            "open",
            "read",
            "slice",
            "start",
            "toString",
            "valueOf",
            "wrap");

    private static final int MAX_SITE_COUNT = 1 << 16;
    private static final AtomicInteger SITE_COUNT = new AtomicInteger();
    private static final AtomicInteger FAILURE_COUNT = new AtomicInteger();
    private static volatile AtomicIntegerArray hitCounts;
    private static volatile long seed;

    AllocationFaults() {
        super(AllocationFaults.class.getClassLoader());
    }

    /** Makes each site fail at one of its first 4 executions, at one of the next 60, and at one of the next 960. */
    public static void startFailures(long scheduleSeed) {
        seed = scheduleSeed;
        hitCounts = new AtomicIntegerArray(MAX_SITE_COUNT);
    }

    /** Returns the number of failures since the last call. */
    public static int stopFailures() {
        hitCounts = null;
        return FAILURE_COUNT.getAndSet(0);
    }

    /** The copy calls this before each allocation. */
    public static void checkAllocation(int siteIndex) {
        AtomicIntegerArray counts = hitCounts;
        if (counts == null) {
            return;
        }
        int hitIndex = counts.getAndIncrement(siteIndex);
        SplittableRandom random = new SplittableRandom(seed * MAX_SITE_COUNT + siteIndex);
        boolean scheduled = hitIndex == random.nextInt(4)
                || hitIndex == random.nextInt(4, 64)
                || hitIndex == random.nextInt(64, 1024);
        if (scheduled && !isInitializingClass()) {
            FAILURE_COUNT.incrementAndGet();
            throw new OutOfMemoryError("Injected at site " + siteIndex);
        }
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        boolean product = name.startsWith("io.spongepool.client.") || name.startsWith("io.spongepool.protocol.");
        if (!product && !name.startsWith(AllocationFailureTask.class.getName())) {
            return super.loadClass(name, resolve);
        }
        synchronized (getClassLoadingLock(name)) {
            Class<?> loadedClass = findLoadedClass(name);
            if (loadedClass != null) {
                return loadedClass;
            }
            try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
                byte[] bytes = product ? instrumentClass(input.readAllBytes()) : input.readAllBytes();
                return defineClass(name, bytes, 0, bytes.length);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** The JVM never repeats a failed initialization. */
    private static boolean isInitializingClass() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
    }

    private static byte[] instrumentClass(byte[] bytes) {
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        new ClassReader(bytes)
                .accept(
                        new ClassVisitor(Opcodes.ASM9, writer) {
                            @Override
                            public MethodVisitor visitMethod(
                                    int access, String name, String descriptor, String signature, String[] exceptions) {
                                return new SiteVisitor(
                                        super.visitMethod(access, name, descriptor, signature, exceptions));
                            }
                        },
                        0);
        return writer.toByteArray();
    }

    private static final class SiteVisitor extends MethodVisitor {
        SiteVisitor(MethodVisitor target) {
            super(Opcodes.ASM9, target);
        }

        /** The check follows the instruction, because stack map frames refer to the offset of NEW. */
        @Override
        public void visitTypeInsn(int opcode, String type) {
            super.visitTypeInsn(opcode, type);
            if (opcode == Opcodes.NEW || opcode == Opcodes.ANEWARRAY) {
                insertCheck();
            }
        }

        @Override
        public void visitIntInsn(int opcode, int operand) {
            if (opcode == Opcodes.NEWARRAY) {
                insertCheck();
            }
            super.visitIntInsn(opcode, operand);
        }

        @Override
        public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
            boolean addsEntry = owner.matches("java/util/.*(Set|Map)") && (name.equals("add") || name.equals("put"));
            if (addsEntry || (owner.startsWith("java/") && ALLOCATING_METHODS.contains(name))) {
                insertCheck();
            }
            super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
        }

        @Override
        public void visitInvokeDynamicInsn(String name, String descriptor, Handle bootstrap, Object... arguments) {
            insertCheck();
            super.visitInvokeDynamicInsn(name, descriptor, bootstrap, arguments);
        }

        private void insertCheck() {
            super.visitLdcInsn(SITE_COUNT.getAndIncrement());
            super.visitMethodInsn(
                    Opcodes.INVOKESTATIC,
                    Type.getInternalName(AllocationFaults.class),
                    "checkAllocation",
                    "(I)V",
                    false);
        }
    }
}
