import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;

/*
 * A build step: inserts calls of AllocationCheck into the class files of one directory. The class
 * path must hold those classes and their dependencies.
 *
 * Code can retain memory without bound only by allocating an object or array, by storing into an
 * array, or by adding to a collection. A call precedes each of these. The JVM has no other way to
 * stop one thread that allocates; see journal/decisions/role-isolation.md.
 */

final ClassDesc CHECK = ClassDesc.of("labeljoin.core.runtime.AllocationCheck");
final Pattern INSERTION = Pattern.compile("(add|put|offer|push|merge|compute|accept).*");

void main(String[] arguments) throws IOException {
  ClassFile format =
      ClassFile.of(
          ClassFile.ClassHierarchyResolverOption.of(
              ClassHierarchyResolver.ofResourceParsing(ClassLoader.getSystemClassLoader()).cached()));
  try (Stream<Path> paths = Files.walk(Path.of(arguments[0]))) {
    for (Path path : paths.filter(file -> file.toString().endsWith(".class")).toList()) {
      ClassModel original = format.parse(path);
      if (!callsCheck(original)) {
        byte[] changed =
            format.transformClass(original, ClassTransform.transformingMethodBodies(this::insertCheck));
        // An unchanged file keeps its time, so that Maven does not compile its dependents again.
        if (callsCheck(format.parse(changed))) {
          Files.write(path, changed);
        }
      }
    }
  }
}

boolean callsCheck(ClassModel model) {
  return StreamSupport.stream(model.constantPool().spliterator(), false)
      .anyMatch(entry -> entry instanceof ClassEntry type && type.matches(CHECK));
}

void insertCheck(CodeBuilder code, CodeElement element) {
  switch (element) {
    case NewPrimitiveArrayInstruction array ->
        checkArray(
            code,
            switch (array.typeKind()) {
              case BOOLEAN, BYTE -> 1;
              case CHAR, SHORT -> 2;
              case INT, FLOAT -> 4;
              default -> 8;
            });
    case NewReferenceArrayInstruction _ -> checkArray(code, 4);
    case NewObjectInstruction _, NewMultiArrayInstruction _ -> checkObject(code);
    case ArrayStoreInstruction store when store.opcode() == Opcode.AASTORE -> checkObject(code);
    case InvokeInstruction call
        when call.owner().asInternalName().startsWith("java/util/")
            && INSERTION.matcher(call.name().stringValue()).matches() ->
        checkObject(code);
    default -> {}
  }
  code.with(element);
}

void checkObject(CodeBuilder code) {
  code.invokestatic(CHECK, "checkObject", MethodTypeDesc.of(CD_void));
}

/** The array's length is on top of the stack. */
void checkArray(CodeBuilder code, int elementBytes) {
  code.dup()
      .loadConstant(elementBytes)
      .invokestatic(CHECK, "checkArray", MethodTypeDesc.of(CD_void, CD_int, CD_int));
}
