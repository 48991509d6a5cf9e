package labeljoin.cli.deployment.agent;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.LinkedList;
import java.util.List;

/**
 * A Java agent that plants bugs in a node. Its argument is a directory: while that has the file
 * {@code trainer} or {@code joiner}, each round or cut runs the {@link Bug} that the file names.
 */
public final class RunawayAgent implements ClassFileTransformer {
  public enum Bug {
    EXCEPTION,
    /** Small objects, which fill the heap to its last byte. */
    SMALL_OBJECTS,
    /** Two fit in a region of G1, which wastes a third of it. */
    MEDIUM_ARRAYS,
    LARGE_ARRAYS,
    /** One collection, whose array the JDK doubles. */
    ONE_COLLECTION
  }

  private static Path directory;

  public static void premain(String argument, Instrumentation instrumentation) {
    directory = Path.of(argument);
    instrumentation.addTransformer(new RunawayAgent());
  }

  @SuppressWarnings("JdkObsolete") // A LinkedList has no large array that could fail first.
  public static void runBug(String role) throws IOException {
    String name;
    try {
      name = Files.readString(directory.resolve(role));
    } catch (NoSuchFileException noBug) {
      return;
    }
    Bug bug = Bug.valueOf(name);
    Files.writeString(directory.resolve(role + "-" + bug), "has run");
    List<Object> objects = bug == Bug.SMALL_OBJECTS ? new LinkedList<>() : new ArrayList<>();
    while (true) {
      switch (bug) {
        case EXCEPTION -> throw new IllegalStateException("a planted bug");
        case SMALL_OBJECTS -> objects.add(new long[8]);
        case MEDIUM_ARRAYS -> objects.add(new byte[350 << 10]);
        case LARGE_ARRAYS -> objects.add(new byte[3 << 20]);
        case ONE_COLLECTION -> objects.add(bug);
      }
    }
  }

  @Override
  public byte[] transform(
      ClassLoader loader,
      String className,
      Class<?> redefined,
      ProtectionDomain domain,
      byte[] content) {
    return switch (String.valueOf(className)) {
      case "labeljoin/learning/learner/Learner" -> insertCall(content, "finishRound", "trainer");
      case "labeljoin/join/store/partition/DiskPartitionStore" ->
          insertCall(content, "endCut", "joiner");
      default -> null;
    };
  }

  private static byte[] insertCall(byte[] content, String methodName, String role) {
    CodeTransform prepend =
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder code) {
            code.ldc(role)
                .invokestatic(
                    ClassDesc.of(RunawayAgent.class.getName()),
                    "runBug",
                    MethodTypeDesc.ofDescriptor("(Ljava/lang/String;)V"));
          }

          @Override
          public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
          }
        };
    return ClassFile.of()
        .transformClass(
            ClassFile.of().parse(content),
            ClassTransform.transformingMethodBodies(
                method -> method.methodName().equalsString(methodName), prepend));
  }
}
